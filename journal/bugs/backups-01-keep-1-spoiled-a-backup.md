# backups/01: under `keep 1`, one append left a backup with no readable version

**Found by** a model reading the code for restores. Nearly every append merges its base's newest small segments. The retention then removes the base, and those segments go with its manifest. A restore lists only that version.

**Fix, in part.** A backup is noted in the log. The first append after it keeps its base's newest segments, up to 32 MiB, for the last two backups (`BackedUpVersions`). The larger segments stay anyway while later versions share them. All that is kept is also in the latest version, and it goes with `rm` or a new ingest.

**Rejected.** Holding the whole version: a retention would then free nothing until two more backups, so space could double or treble, against the promise of a third. Listing the newer version from its files: a manifest doesn't say its document, its number or whether it committed, and a sender who repeats the lost appends would store them twice.

**Still open.** Appends that replace over a quarter of a larger segment have it freed, and an earlier backup's version is then unreadable. So is that of a backup before the last two, or one whose small segments had an older format of chunks. `status` names the version, and appends to it are refused.

**Cost.** Up to 64 MiB for each appended document, three times over.

**Tests.** `RestoredCatalogTest.underKeepOneTheLastTwoBackupsStayReadable` and `whatIsKeptForABackup…`. The test between them is expected to fail.
