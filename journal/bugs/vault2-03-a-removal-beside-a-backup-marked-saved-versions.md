# vault2/03: a removal beside a backup marked saved versions as removed

**Found by** a tester who removed documents while a backup began. After the restore they were listed, but their IDs were refused as those of removed versions.

**Cause.** The IDs are read after the backup's moment, with what has become of their versions by then.

**Fix.** The restore ignores the mark for a version that the backup has. Doing it there, and not in the backup, also mends the backups that exist.

**Cost.** Eight bytes of heap for each version of the document whose IDs are being staged.

**Test.** `ClusterBackupTest.aVersionThatIsRemovedBesideItsBackupIsRestoredWithItsId`, which edits the index in place of winning the race.
