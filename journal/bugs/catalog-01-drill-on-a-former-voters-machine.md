# catalog/01: a backup that was tried out on a former voter's machine took over the cluster

**Found by** a model trying to break the fix for operator/12.

**How it showed.** One spare machine had once stood in for a voter. When the live leader restarted, nodes searching for a leader found the spare catalog there, took its epoch, and let it delete files.

**Cause.** That fix trusts "the voters that a node calls itself", and the fix for operator/09 made a node call every address that it has ever heard of. A replaced voter that is still in the settings does the same.

**Fix.** A result from a later epoch is taken only if that catalog's voters are at most of the addresses where the node's catalog last was, or, after a restart, at most of those in its settings. Forgetting old addresses wouldn't have covered the settings.

**Cost.** After a restore with three or more voters on new machines, every node needs the new addresses and a restart. Its error says so.

**Test.** `ClusterIdentityTest.aBackupThatIsTriedOutWhereAVoterOnceWasIsNotFollowed`.
