# leads-storage/07: workers that refused only each other kept a result from being paged

**Found by** a model reading the code.

**How it showed.** Storing gave `RESULT_UNAVAILABLE` for as long, which nothing falls back from.

**Cause.** A refusal was taken to pass once the worker is marked dead, and the coordinator never marks it.

**Fix.** After 20 s of refusals a worker counts as full, so the error is `NO_ROOM_FOR_RESULT`, and pages are computed.

**Cost.** None.

**Test.** `StoredResultsTest.workersThatGoOnRefusingAndAreNotMarkedDeadCountAsFull`.
