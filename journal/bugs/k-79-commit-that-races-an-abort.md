# k/79: a commit that raced an abort got a retryable error

**Found by** a model testing ingest, which saw `NO_SOURCE`.

**Cause.** The abort has the drafts deleted, and the commit reported that as a fault. For a whole body this is more than a wrong code: its retry would begin the key afresh.

**Fix.** After a retryable failure, an upload that is aborted gives `UPLOAD_CLOSED`. The commit still waits for its drafts first.

The other half of k/79 was `CHUNK_UNAVAILABLE` when too few workers took a result's rows. The scheduler gave that code to any task that failed on every copy. It now passes `RESULT_UNAVAILABLE` on, and retries as before.

**Cost.** None.

**Test.** `RivalRequestsTest.aCommitThatAnAbortOvertakesIsToldSo` and `SchedulerTest.rowsThatTooFewWorkersTakeAreNotBlamedOnTheChunk`.
