# leads-clients/07: `status` didn't say whose chunks had no copy in reach

**Found by** a model testing the clients.

**How it showed.** After a restore it counted such chunks, and an operator couldn't tell what to remove or to ingest again.

**Cause.** A coordinator's own view has placements by upload, and no names.

**Fix.** `GET /v1/status?names=true` asks the catalog for up to 100 of them. The command sends that second request only if some chunk is out of reach and there is a leader.

**Cost.** In that case, a request to the catalog for each version named.

**Test.** `EndToEndTest.statusNamesTheVersionsThatAreOutOfReach`.
