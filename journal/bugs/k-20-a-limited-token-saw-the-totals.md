# k/20: a token for some documents saw the totals of all

**Found by** a model that read the manual against its promises.

**Cause.** `status` counts placements, which didn't say whose they are. The metrics are the coordinator's own.

**Fix.** From format 6 the feed names each placement's document, so `status` counts only the token's own and still needs no leader. Its `/metrics` has only the gauges of health. Refusing them would have broken a working alert.

**Cost.** A name for each placement in each coordinator, and one more reading of the feed at the upgrade. The token still sees the nodes, their free space, and how many queries run and wait.

**Tests.** `ClusterAccessTest.aTokenForSomeDocumentsCountsOnlyTheirVersions`, and `CatalogViewTest.itLearnsTheDocuments…`.

## k/76, by reading only

| Lead | Why nothing was changed |
|---|---|
| A revoked token reads `status` while nobody leads | Every voter that answers is asked, and one revocation wins. So all three that had it must be down or rolled back, which is past the budget |
| A retried creation makes a second token | The command sends it once. The first token's secret was never seen, and `token ls` lists it. Giving it again would mean storing it |
| `Witnesses.hear` doesn't ask `isStranger` | That is how voters that missed a real restore learn of it ([operator2/04](operator2-04-a-drills-spare-stops-the-live-cluster.md)) |
