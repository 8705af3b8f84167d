# backups/06: a document that 0.6.0 half restored, and that was then written (open)

**Found by** reading. 0.6.0 showed a document's versions as it restored them, so an append could build on one that wasn't the backup's latest.

**Effect.** The later rows are missing, `status` doesn't say so, and a rerun gets `CLUSTER_NOT_EMPTY`. `restore --document` brings back the backup's latest version, without the writes since.

**Why it is open.** Format 7 didn't record how many versions were to come, and the two histories can't be joined without a guess.

**Test.** `BackupJobsTest.aRestoreThatFormat7HasShownInPartIsFinishedAfterAWrite`, expected to fail.
