# A worker took a stopped coordinator's name

**Found by** a model reading the code, as a lead.

**How it showed.** The worker replaced the coordinator's record. The coordinator then stopped at each start with `ID_IN_USE`, until the worker had been drained and forgotten.

**Cause.** A worker gave way only to a namesake that answered a ping.

**Fix.** It stops with `ID_IN_USE` if a coordinator of another machine has the name. On the coordinator's own machine it is taken for a change of role, as before.

**Cost.** Moving a coordinator's name to a worker elsewhere now takes a `forget`.

**Tests.** `ClusterIdentityTest.aWorkerTakesAStoppedCoordinatorsName…` and `aStoppedCoordinatorsMachine…`.
