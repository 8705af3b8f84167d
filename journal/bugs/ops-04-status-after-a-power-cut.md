# operator4/02: after a power cut that left no leader, status and metrics were refused

**Found by** a model testing the operator's tools.

**How it showed.** Three of five voters came back. `status` exited 75 and `/metrics` gave 503, so the paging alert had no series to fire on.

**Cause.** Without a leader, tokens are checked against the coordinator's view, which is empty after a start.

**Fix.** Once the catalog has failed it, such a coordinator asks the voters for the tokens that their whole logs give. It accepts one if a majority answer and none has revoked it. A committed revocation is in the log of one of any majority. This serves status, metrics and `explain` only, and only until the view is first filled. Status says that it knows of no workers or chunks. The manual's alert also fires on `absent(...)`.
The node's own store, or a saved copy of the view, would have been simpler. Either lacks a revocation that was made while the node was down, and the store also lacks everything since the last snapshot.

**What remains.** With fewer than a majority of voters, a coordinator that has just started can't know whether a token is revoked, and still gives 503. `catalog status` works then. Voters of an earlier release don't count toward that majority.

**Cost.** A new call between nodes. The first reply takes up to 20 s. In such an outage, each coordinator may have the voters replay the ends of their logs every 5 s.

**Test.** `ClusterStatusTest.afterAPowerCutThreeVotersServeStatusToLiveTokensAlone`, in which two of the three voters have missed a revocation. It fails if the coordinator asks only its view: status never comes.
