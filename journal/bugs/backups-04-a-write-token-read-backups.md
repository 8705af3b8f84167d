# A `write` token could read a backup

**Found by** a review of the known issues.

**How it showed.** It could ingest the files of a backup that lay under `allow`, or bring back a purged document with `restore --document`.

**Cause.** Only the manual kept the two lists of prefixes apart, and the route asked for `write`.

**Fix.** Every restore needs an admin. No source, match of a glob or redirect may have the name of a backup's file. Going by the name also covers the bucket's HTTPS address, and a prefix that is no longer listed.

**Test.** `RemoteFilesTest.noFileOfABackupIsASource` and `BackupCases.aRestoreNeedsAnAdmin`.

**Cost.** Jobs that restore need an admin token.
