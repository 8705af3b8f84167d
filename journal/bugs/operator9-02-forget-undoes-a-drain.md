# operator9/02: forgetting a drained worker undid its drain

**Found by** a model testing the operator's tools.

**Symptom.** Workers were drained and forgotten, but still ran. Half a minute later they were back as `up` and took copies. Switching them off left two of four documents unreadable.

**Cause.** Only the member's record had the drain, and `forget` deletes it. A worker that nobody pings registers again.

**Fix.** From format 6 the catalog keeps the ID of a disk that was forgotten while it drained. That disk registers as draining, until the drain is undone. An empty disk under the same name is a new worker.

Refusing `forget` while the worker answers was dropped: it would break scripts, and miss a machine that boots once more.

**Cost.** A record of a few bytes for each retired disk. Until every voter is upgraded, the old rule holds.

**Test.** `MandatesTest.aDrainedWorkerThatWasForgottenComesBackDraining`.
