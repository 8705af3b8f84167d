# voters8/02: `up` missed a running node that had lost only its data

**Found by** a model testing the fix of operator7/02.

**How it showed.** With a worker's `data` removed under it, `up` exited 0 and started nothing. With a voter's `catalog` removed, it took two runs.

**Cause.** That fix looked only for the lock file.

**Fix.** It also looks for a worker's `data/holdings`, and a voter's seat and log.

**A first fix** went by `data` and by `seat` alone. A model testing it found that it missed a worker whose `data` was emptied or lacked `holdings` (record8/03 and 01), and that it killed serving voters that lacked only `seat`,
which then couldn't start (record8/02). Without `up`, a worker that lacks only `holdings` still shows as `up` and takes nothing.

**Cost.** `up` restarts a node that is in the first moments of its first start.

**Test.** `NodeConfigTest.aWorkersFolderIsLostThoughItsLockIsLeft` and `aVotersIsNotWhileItHasItsLog`.
