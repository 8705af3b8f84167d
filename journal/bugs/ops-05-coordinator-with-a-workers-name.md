# operator4, a lead: a coordinator with a worker's `id` replaced that worker

**Found by** a model reading the code while testing the operator's tools.

**How it showed.** The worker left the list of members, and its disk with it. A worker with a running coordinator's `id` did the same to that one.

**Cause.** Both roles register in one table, by `id`. `Twins` compared only workers with workers.

**Fix.** A coordinator stops, and says why, if its name is a listed worker's. A worker stops if a coordinator of its name answers. The check is outside the state machine, so two that first register at the same moment both pass. The coordinator stops when either registers again.

**Cost.** A worker must be forgotten before a coordinator can have its name.

**Test.** `ClusterIdentityTest.aCoordinatorAndAWorkerDoNotTakeEachOthersNames`.
