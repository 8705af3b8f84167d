# operator2/04: a spare from a drill stopped the live cluster when it replaced a voter

**Found by** a model testing the operator's tools.

**How it showed.** A backup had been tried out on spares. One of them later had `DIR/catalog` removed, and was started to replace a voter. Every request then got `CATALOG_ROLLED_BACK`.

**Cause.** `DIR/witness` still had an entry of the drill's epoch, and a catalog takes a later epoch as proof that it went back in time.

**Fix.** A voter or worker that starts without its data drops a witness's file from any restored catalog. The catalog can't tell by the node's name, since a spare may take the name of the voter that it replaces.

**Cost.** In a cluster that was once restored, a wiped node no longer testifies to what it saw before. It counts as a loss anyway.

**Left.** A drill's coordinator, or a worker with its data, still stops the catalog that it is pointed at. The manual says to wipe spares.

**Test.** The end of `ClusterIdentityTest.aBackupThatIsTriedOutWhereAVoterOnceWasIsNotFollowed`.
