# A worker was called drained while a copy was still on its way to it

**Found by** a test that failed once: `ClusterAccessTest.aWorkerIsForgottenOnlyOnceItIsDrained`.

**How it showed.** A new worker was drained at once. `status` said `drained`, and `forget` then got `WORKER_IN_USE`.

**Cause.** Read from the code, since the log doesn't show moves. Rebalancing first assigns a disk, and counts it as a holder once it is filled. `drained` looked only at holders, so it could come before the fill ended.
A plan made before the drain could also assign the worker after it.

**Fix.** A live worker that is assigned to a group is not drained. From format 3, the catalog skips a change that newly assigns a draining worker.
Refusing to *count* a filled, draining disk instead would have stalled its group, as the planner records that finding in the same change as its next step.

**Cost.** `drain --wait` can take one more pass of the healer.

**Test.** `DrainedTest`, which makes each order happen.
