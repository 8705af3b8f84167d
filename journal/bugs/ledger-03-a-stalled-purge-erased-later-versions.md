# A stalled purge erased versions that came after its ticket

**Found by** a tester (ledger/03).

**How it showed.** A coordinator was paused in a purge's rewrite. An append and an update followed through another. When it woke, only the update's version was left, and the appended row was erased from every node.

**Cause.** The cut removed all but the latest version, at any later time, and with no ticket or token. Only a full ingest stopped it.

**Fix.** Only the command that begins a purge removes versions, and it checks the ticket and the token. Later versions [get new files](../purges-beside-appends.md).

**Test.** `PurgeTest.versionsThatAreAppendedMeanwhile…` and `ClusterPurgeFaultsTest.oneThatNobodyWaitsFor…`. Two tests that asserted the removal, and `PURGE_OVERTAKEN` after an ingest, now assert that every later version stays.

**Cost.** Catalog format 8, and a round for each such version. No purge begins until every voter is upgraded.
