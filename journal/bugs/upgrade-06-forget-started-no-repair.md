# upgrade/06: `forget` started no repair

**Found by** a model testing the operator's tools. The manual says that forgetting a dead worker ends the wait of five minutes. It was refused until the repair had ended by itself.

**Cause.** The catalog forgets no worker that a placement names, and nothing else told the healer that this one won't return.

**Fix.** `forget` drains a dead worker that still has copies, and says so in its refusal. It succeeds once that drain has ended.

**Cost.** If the worker returns after all, it is draining until that is undone.

**Test.** `ClusterDrainTest.forgettingADeadWorkerStartsItsRepair`.
