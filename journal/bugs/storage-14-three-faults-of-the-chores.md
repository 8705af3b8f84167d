# storage/14: a hung healer kept its lease, and probes failed each other

**Found by** a model reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| A pass that hung, or a thread that an `Error` had ended, stopped all healing | the lease is renewed on its own thread, so that a slow pass keeps it | a pass keeps it for twelve of a call's timeouts. A chore outlives any `Error` but a full heap, which ends the node |
| A sound disk counted as failing for a moment | the scrub's and the inventories' test writes share a file's name | a probe gives way to one that is under way. A lock would stall the simulation, and names of their own would be left behind by a crash |
| Each coordinator walked every open file five times a second | `Census.tick` asked whether any was short | that is worked out once for each census |

**Cost.** A sound pass of over two minutes lets a second healer start, which is safe but doubles the rate of copying. The first keeps its memory of failures if nobody takes over.

**Tests.** `HealerLeaseTest`, and `WorkerStoreTest.probesAtOnceDoNotFailASoundDisk`. The third changes only time, and has none.
