# k/75: a leader that no coordinator could call stayed leader

**Found by** a model reading the code. It was a known issue, with two more leads.

**How it showed.** A node that reached four voters, but not the leader, got `CATALOG_UNAVAILABLE` for as long as that lasted.

**Cause.** Only the leader takes commands, and it resigns only if the voters can't call it.

**Fix.** A command whose connection fails goes to another voter, which passes it on if that address is its leader's (`Relays`, `RelayService`).
Resigning on a coordinator's word was rejected: two coordinators with different bad links would depose every leader.

**Cost.** One more hop for such commands, and one more call for each dead voter in a search for the leader. A link that drops packets silently is noticed only when its connection times out. `spinecut catalog` commands that call the leader directly aren't relayed.

**Test.** `LeaderTroubleTest.aLeaderThatOnlyVotersCanCallIsReachedThroughOne`.

**Disproved.** `drain --wait` asks its coordinators in turn (`DrainTest.itDoesNotStayWithSuchACoordinator`). A voter has no record for a worker of its name to replace (`ClusterIdentityTest.aWorkerWithAStoppedVotersNameDoesNotDisplaceIt`).
By reading, a worker can take a stopped coordinator's name. That coordinator then stops with `ID_IN_USE`, which names the remedy.
