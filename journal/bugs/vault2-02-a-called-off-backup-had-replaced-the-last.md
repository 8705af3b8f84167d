# vault2/02: a backup that was "called off" had replaced the last one

**Found by** a tester who pressed Ctrl-C while `backup --keep 1` dropped.

**Cause.** A job could be called off until it was done, which came after the dropping.

**Fix.** The catalog notes that the backup is listed before anything is dropped. From then on, calling it off ends it as done. Drawing the line at the decision was rejected: the index isn't written by then, so "done" could confirm a backup that never gets listed.

**Cost.** One more catalog entry. If the call comes between the index's write and that entry, a whole backup is listed though it was called off, but nothing is dropped.

**Test.** `ClusterBackupTest.aBackupThatHasBegunToDropIsNotSaidToBeCalledOff`.
