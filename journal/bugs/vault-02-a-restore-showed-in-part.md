# A broken restore acknowledged rows that it never stored

**Found by** a tester of 0.6.0.

**How it showed.** After a reboot during a whole restore, a document had an early version as its latest. One append made the restore impossible to finish, and the IDs of 212 missing days got 201.

**Cause.** IDs were stored first, and each batch of versions was visible at once.

**Fix.** A restore reserves its names, stages versions and IDs where no reader finds them, and publishes each document in one small command. Writes to a reserved name are refused, and uploads that were open are aborted, so none stores a saved ID again. A cluster with reserved names takes no backup. See [the design](../backup-jobs-and-pruning.md).

**Test.** `BackupJobsTest.aDocumentAppears…`, `FolderBackupTest.aRestoreThatWasBrokenOff…` and `ClusterBackupTest.statusShows…`.

**Cost.** Two more catalog commands for each segment. A name stays reserved until the restore is run again or `rm` gives it up. A cluster in which 0.6.0 has already appended to a half-restored document is not mended: restore that backup into a new cluster.
