# operator10/08: a dead worker's replacement was never filled

**Found by** a model testing the operator's tools. The fix of upgrade/06 caused it.

**Cause.** `forget` drains a dead worker, and a new disk under that name inherited the drain.

**Fix.** From format 6, the drain that `forget` orders ends with that disk. The first fix did so for any drain of a dead worker, and `StorageSimulationTest` failed in three schedules: an operator's own drain was dropped by a wipe.

**Cost.** An operator who wants the new disk drained too must say so again.

**Test.** `MandatesTest.theDrainOfADeadWorkerEndsWithItsDisk`.
