# A drop could delete files that a running backup had skipped

**Found by** a review of the design, by reading.

**How it showed.** It was never run.

**Cause.** A drop deleted the pending indexes of running backups, and then files from an earlier listing. A backup never looked again at a file that it had skipped.

**Fix.** Running backups are spared. Only indexes from before the new backup's moment are dropped, and a backup checks all of its files before it commits. See [the design](../backup-jobs-and-pruning.md).

**Test.** `ClusterBackupTest.aDropSparesABackupThatIsRunning`.

**Cost.** Two backups that overlap may both stay until the next drop.
