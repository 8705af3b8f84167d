# exchange/04: a drain under a long superstep restarted the query

**Found by** a model checking clients' records. It drained all three holders of a chunk during a superstep, and got the retryable `CHUNK_UNAVAILABLE` with no fault.

**Cause.** A superstep kept the holders of its start.

**Fix.** Before it fails so, `ClusterExecutor` reads the holders again. If an unfinished task has a new one, the unfinished tasks are sent again. The drain itself was not run again.

**Test.** `ClusterExecutorTest.chunksThatLeaveAllTheirHoldersInASuperstepAreFollowed`.
