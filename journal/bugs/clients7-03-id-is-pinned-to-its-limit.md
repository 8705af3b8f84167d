# clients7/03: the same query under its ID was refused if its `limit` differed

**Found by** a model testing the clients.

**How it showed.** `query --id X --limit 2` and then `query --id X -o csv` gave `QUERY_ID_CONFLICT`. So did Python and then the command line, whose default limits differ.

**Cause.** The first page's size is among the options that the ledger's fingerprint covers.

**Fix.** After a conflict, the coordinator looks up the ID's limit, and asks again with that if it differs. The reply has the ID's own first page, which the command line already expected. The fingerprint stays as it is, so that old logs replay as they did.

**Cost.** A conflict takes one more read of the catalog, and a second pin if the limits differ. A repeat's page may be longer or shorter than its `limit`.

**Test.** `ClusterQueriesTest.anIdKeepsItsFirstPageWhateverLimitIsGivenLater`.
