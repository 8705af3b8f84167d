# A restore committed after Ctrl-C

**Found by** a tester of 0.6.0.

**How it showed.** Some seconds after `restore s3://… --document` had exited with 130, the backup became the latest version. Appends that were acknowledged meanwhile were gone.

**Cause.** The job lived in one coordinator's memory, went on for 30 s without its client, and nothing could end it.

**Fix.** The job is a record in the catalog, which the committing command checks. Only a request whose client still waits sends that command, under its token and position. The clients call the job off. See [the design](../backup-jobs-and-pruning.md).

**Test.** `BackupJobsTest`, `JobTest`, `ClusterBackupTest.noCopyOfARestoreCommits…`, and the checker's `Restorer`.

**Cost.** One catalog write a second for each running job, and one record for each key, for ever. A restore of one document needs some milliseconds without an append to it, and tries until it gets them.

The checker's `Restorer`, run on the jars of 0.6.0 with two faults, reported 9 violations in one run, the first being 4 rows of 6 that were acknowledged. With the fix the same run passed.
