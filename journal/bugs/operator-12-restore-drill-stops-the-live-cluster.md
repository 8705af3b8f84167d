# operator/12: trying a backup out stopped the running cluster, and deleted its files

**Found by** a model testing the operator's tools.

**How it showed.** A backup was restored on five spare nodes. The running cluster stopped with `CATALOG_ROLLED_BACK`, and an `rm` on the spare catalog deleted the running cluster's chunks.

**Cause.** A backup has the workers' addresses, and a worker obeyed whoever had the node certificate. A witness took any later epoch on a caller's word, and then testified against its own catalog.

**Fix.** A node takes a new epoch only from the voters that it calls itself. A caller's later epoch is a rumour, which makes it ask them. Coordinators name their epoch in a header of every call,
and a worker refuses any but its own (`EpochFence`). Being an interceptor, it covers deletions, uploads, results and pings alike, and any call that is added later.
An *earlier* epoch is refused too, which shuts out old voters that were only cut off during a real restore. Witnesses still answer those, so that they stop.

Fencing only deletions was the smaller change. But a drill would then still have written drafts and repairs to the live disks.

**Cost.** One header on a coordinator's calls. After a real restore a worker refuses until it has asked, which takes one ping. A restore at new addresses now needs them in the workers' settings:
nothing else tells it from a drill.

**Test.** `ClusterIdentityTest.aBackupThatIsTriedOutElsewhereLeavesTheClusterAlone`.
