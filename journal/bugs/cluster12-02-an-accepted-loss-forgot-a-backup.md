# cluster12/02: an accepted loss forgot the newest backup

**Found by** a model testing the fixes of backups. The backup's note was among the lost entries, so the next append under a retention freed its version.

**Cause.** Only a note in the log marked a version as backed up. A backup that `--from` saves has none either.

**Fix.** An accepted loss and a restore each count as a saved backup.

**Cost.** That of one more backup.

**Test.** `BackedUpVersionsTest.norOneThatWasNotedInTheLostEntriesOrNeverNoted`.
