# catalog3/01: a truncated copy that a read met waited for the scrub

**Found by** a model trying to break the latest fixes.

**How it showed.** Downloads went round a result's empty files, and `status` counted them as good.

**Cause.** `WorkerStore.read` set a file aside on an error, but not on a short read.

**Fix.** It does on both.

**Cost.** None.

**Test.** `WorkerStoreTest.soIsOneThatAReadFindsShort`.
