# operator2/04: a spare from a drill stopped the live cluster when it replaced a voter

**Found by** a model testing the operator's tools.

**How it showed.** A backup had been tried out on spares. One of them later had `DIR/catalog` removed, and was started to replace a voter. Every request then got `CATALOG_ROLLED_BACK`.

**Cause.** `DIR/witness` still had an entry of the drill's epoch, and a catalog takes a later epoch as proof that it went back in time.

**Fix.** A voter or worker that starts without its data drops a witness's file from any restored catalog. The catalog can't tell by the node's name, since a spare may take the name of the voter that it replaces.

**Cost.** In a cluster that was once restored, a wiped node no longer testifies to what it saw before. It counts as a loss anyway.

**The rest.** A drill's coordinator, or a worker with its data, still stopped the catalog that it was pointed at. A witness of a restored catalog now keeps hashes of its voters' addresses.
A catalog refuses the commands of a node whose later epoch comes from mostly other addresses (`ANOTHER_CATALOG`), and goes on. Having the node drop its evidence would be handier, but would let a wrong setting undo a real restore unnoticed.
A member that the leader itself asks still stops it: that is how voters that were cut off during a real restore learn of it.

**The same mistake elsewhere.** A stopped drill's replies have no mark, so they passed for the node's own catalog's. A reply now names its epoch. And a drill's worker took the live one of its name for a twin, and told the operator to stop that. It now names its epoch in the ping, which adds 2 s to its start.

**Left.** `catalog status` may list a drill's voters if one of them is at an address in the settings.

**Test.** The end of `ClusterIdentityTest.aBackupThatIsTriedOutWhereAVoterOnceWasIsNotFollowed`. `theNodesOfABackupThatIsTriedOutStopNothing`, and `RollbackTest.aBackupThatWasTriedOut…`.
