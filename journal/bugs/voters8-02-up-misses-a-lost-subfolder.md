# voters8/02: `up` missed a running node that had lost only its data

**Found by** a model testing the fix of operator7/02.

**How it showed.** With a worker's `data` removed under it, `up` exited 0 and started nothing. With a voter's `catalog` removed, it took two runs.

**Cause.** That fix looked only for the lock file.

**Fix.** It also looks for what a node itself goes by to know that it starts empty.

**Cost.** `up` restarts a node that is in the first moments of its first start.

**Test.** `NodeConfigTest.aWorkersFolderIsLostThoughItsLockIsLeft`.
