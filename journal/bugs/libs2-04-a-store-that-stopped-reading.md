# A store that stopped reading blocked backups for good

**Found by** a tester of 0.6.0.

**How it showed.** Some uploads stood still, and no later backup or check ended.

**Cause.** A blocking socket has no timeout for writes, and each blocked upload kept its share of the worker's memory.

**Fix.** `WriteTimeout` runs a PUT on a virtual thread, and interrupts it once its body has not moved for the timeout. That closes the socket. The plan was an HTTP client with a write timeout. Of the SDK's, as far as I know, only the asynchronous ones have one, which would have changed every streamed read. The SDK's timeout for an attempt is on its whole length, so it is either too short for a slow link or minutes long.

**Test.** `BackupStoreTest.aServerThatStopsReadingIsLeft`.

**Cost.** About 60 lines of our own.
