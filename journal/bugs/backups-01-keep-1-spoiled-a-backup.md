# backups/01: under `keep 1`, one append left a backup with no readable version

**Found by** a model reading the code for restores. Nearly every append merges its base's newest small segments. The retention then removes the base, and those segments go with its manifest. A restore lists only that version.

**Fix.** A backup is noted in the log. The first append after it marks its base, which keeps all of its segments when a retention removes it (`BackedUpVersions`). That ends with `rm` or a new ingest.

**Rejected.** At first only the newest 32 MiB were kept, to save space. Appends that replaced a quarter of a larger segment then spoiled the backup after all. Listing the newer version from its files: a manifest doesn't say its document, its number or whether it committed, and a sender who repeats the lost appends would store them twice.

**Which backups.** At first the last two that were confirmed. One over HTTP counted once it was sent, so two that `curl` failed to save spoiled the only good one (cluster10/01). No server can know that a download was saved.
So every backup came to count, and space decided: the oldest went once a document has 64, or they take over three times its size and 256 MiB. The newest stays, and so do the last two that the command has confirmed. At first those took their room first, which left none for a good one over HTTP.

A confirmation named no backup, so of two that overlapped the wrong one counted (operator11/02). It now has the revision that is in its file. If it can't be sent, the command warns and succeeds, since its file is whole. A backup that is restored counts as confirmed.

**The bound itself** still let an append spoil an older backup, and nobody was told. 0.4.0 promised nothing here: a version that was removed after the backup was listed "perhaps without its files". But only the operator knows which backups still exist.
So appends now free nothing that a backup needs, and the bound applies only when a user sets the retention again. Any number can then be kept, so they are freed 64 at a time.
Freeing them when disks fill was rejected: that is as silent, and a refused write loses nothing.

The script of upgrade/03 waits for a backed-up segment to be deleted, and so can't tell any more. `RestoredCatalogTest.anAppendToAVersionWhoseFilesAreGoneIsRefused` has its case.

**Cost.** Space without a bound, until `keep` is run again: for each backup, what later appends replace. That is never more than with no retention. Chunks of an older format are kept too.

**Tests.** `RestoredCatalogTest.underKeepOneTheLastTwoBackupsStayReadable` and those after it, `BackupTest.aBackupThatIsSavedSucceeds…`, and `BackedUpVersionsTest`. Its tests of the bound now set the retention first.
