# clients7/03: the same query under its ID was refused if its `limit` differed

**Found by** a model testing the clients.

**How it showed.** `query --id X --limit 2` and then `query --id X -o csv` gave `QUERY_ID_CONFLICT`. So did Python and then the command line, whose default limits differ.

**Cause.** The first page's size is among the options that the ledger's fingerprint covers.

**A fix that was undone.** After a conflict, the coordinator asked again with the ID's own limit, and gave that page. A model testing it saw `query --id X --json --limit 5` print 2 rows of 30 and exit 0,
and Python give 1,000 rows for a limit of 3 (mixed8/06). A refusal is better than that.

**Fix.** After a conflict, the coordinator repeats the query with the ID's own limit, and then serves the rows asked for as a page: from the recorded ones if they suffice. The fingerprint can't drop the limit, since old logs must replay as they did.

**Cost.** Such a repeat takes two more calls to the catalog. One for more rows needs the version, as any later page does.

**Test.** `ClusterQueriesTest.aRepeatMayAskForALongerFirstPage` and `orForAShorterOneThoughItsVersionIsGone`.
