# backups/01: under `keep 1`, one append left a backup with no readable version

**Found by** a model reading the code for restores. Nearly every append merges its base's newest small segments. The retention then removes the base, and those segments go with its manifest. A restore lists only that version.

**Fix.** A backup is noted in the log. The first append after it marks its base, which keeps all of its segments when a retention removes it (`BackedUpVersions`). That holds for the last two backups, and ends with `rm` or a new ingest.

**Rejected.** At first only the newest 32 MiB were kept, to save space. Appends that replaced a quarter of a larger segment then spoiled the backup after all. Listing the newer version from its files: a manifest doesn't say its document, its number or whether it committed, and a sender who repeats the lost appends would store them twice.

**Still open.** A backup before the last two. The catalog can't know which files an operator still has, and to keep a version for each would end what a retention is for.

**Cost.** Up to three more copies of a document, if appends replace all of it between backups. Chunks of an older format are kept too.

**Tests.** `RestoredCatalogTest.underKeepOneTheLastTwoBackupsStayReadable` and the three after it, of which `andSoDoesAnEarlierOne` is expected to fail.
