# doors/09: options were passed over in silence

**Found by** a tester, with the Python client of 0.6.0 and a cluster of 0.5.0: `header=False` did nothing. `skiplast=1` did nothing in any release.

**Cause.** `PUT /v1/documents/NAME` ignored parameters that it didn't know.

**Fix.** It refuses them, as do the beginning, the ranges and the commit of an upload. The last two still take `format`, which two tests of late writes showed that uploaders repeat. That can't help with old clusters, and those tell no release. So a client that has options for a table first asks for `…/columns`, a route that came with them.

**Cost.** One small request for such an ingest. While a cluster has coordinators of both 0.5.0 and later, a failover between the two requests can still reach an old one.

**Tests.** `ClusterWritesTest.aMisspeltOptionStoresNothing`, `UploaderTest.optionsForTablesAreNotSentToAReleaseThatWouldPassOverThem`, and its Python twin.
