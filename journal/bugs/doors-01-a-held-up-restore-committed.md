# A restore that a pause had held up committed

**Found by** a tester of 0.6.0.

**How it showed.** A paused coordinator woke 35 s after the client had given up, or had been refused by another, and replaced the document.

**Cause.** Any request that was read started a job, however old. A refusal left no record under the key.

**Fix.** A job begins, like any other change, only while its client is seen to wait. A final error ends the job in the catalog before the client hears it.

**Test.** `ClusterBackupTest.noCopyOfARestoreCommits…` and `JobTest`.

**Cost.** A key stays refused after a final error, as that of an ingest does.
