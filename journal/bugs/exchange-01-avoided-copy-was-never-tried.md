# exchange/01: a copy on an avoided worker was never tried

**Found by** a model reading the exchange for ways to break it. It was not run on a cluster.

**How it would show.** A worker is blamed in an exchange, and a chunk's other two copies are on full or hung disks. The task then failed with `DISK_FULL`, or waited for the query's timeout, though the third copy could run it.

**Cause.** `Avoiding` took that worker out of the chunk's holders, so the scheduler never knew of it.

**Fix.** The scheduler sees all copies, and ranks the avoided ones last. One gets a task when the others have failed, are lost, or have been stuck in it for 5 s. It never helps one that is merely late.

**Tests.** `SchedulerTest.anAvoidedCopyIsTriedLast` and `anAvoidedCopyIsTriedWhenTheOthersAreStuck`.
