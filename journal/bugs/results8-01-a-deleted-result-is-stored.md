# results8/01: a result that was deleted while it was queued was stored after all

**Found by** a model testing the fix of record7/01. It showed before that fix too.

**How it showed.** A storing waited its turn on one coordinator, the document was removed, and a `DELETE` of the result through another gave 200. The first then stored the rows, and they could be fetched again.

**Cause.** A deletion stops only the storings of its own coordinator. Elsewhere it ends their uploads, but one that hadn't begun took the next generation of the result's name.

**Fix.** When its turn comes, a storing checks that the upload that was opened for it is still there. Otherwise it ends with the retryable `RESULT_LOST`, as a running one does.

**Cost.** Three calls to the catalog, counted in record7/01.

**Test.** `StoringTest.aDeletionThroughAnotherCoordinator…`.
