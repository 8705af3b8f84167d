# operator10/01: a backup among appends listed a version that was not kept

**Found by** a model testing the operator's tools. Under `keep 1`, the newest backup restored a document with no readable version.

**Cause.** The state was copied some time after the backup was noted, and an append committed in between.

**Fix.** `LogApplier` takes the copy exactly at the note's entry.

**Cost.** None: the copy held up the log before too.

**Test.** `BackupTest.aBackupAmongAppendsListsAVersionThatIsKept`.
