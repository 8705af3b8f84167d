# operator/09: running nodes were stranded by a move of the catalog

**Found by** a model testing the operator's tools.

**How it showed.** After all five voters were replaced, the leader last, a coordinator that had kept running refused every query.

**Cause.** A node heard of voters only in a refusal, and a node that knows the leader is never refused. `status` kept no address at all, and a worker hardly calls the catalog.

**Fix.** Every reply of a leader names the voters. One `VoterAddresses` in each process serves its commands and its `status`, and coordinators pass the seats on with their pings.

We first meant to have each worker call the catalog every 10 s. During an outage a caller asks all voters every 50 ms, so a thousand workers would have buried the election.

**Cost.** About 150 bytes on each reply of the catalog, and 100 on each ping.

**Test.** `ClusterIdentityTest.runningNodesFollowTheCatalogToNewMachines`.
