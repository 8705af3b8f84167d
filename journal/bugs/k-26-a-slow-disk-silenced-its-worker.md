# k/26: a slow disk made a worker of one core look dead

**Found by** a model reading what the code assumes of its libraries.

**How it showed.** With every carrier of virtual threads held, a ping had no reply in 30 s. The test holds them with loops, not with a disk.

**Cause.** Pings ran on virtual threads, and a file's read doesn't free its carrier.

**Fix.** A platform thread answers them.

**Cost.** One thread for each node.

**Test.** `ClusterIdentityTest.aWorkerSaysWhoItIsThoughEveryCarrierIsHeld`.

The issue's other half, waiting slices outside the budget, was out of date: a slice is sent only once its worker has reserved its memory (`RemoteIngest.awaitTurn`).
