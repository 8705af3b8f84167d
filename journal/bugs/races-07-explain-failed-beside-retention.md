# races/07: `explain` got `NO_SUCH_VERSION` beside `keep`

**Found by** a model testing races.

**How it showed.** 24 of 25 requests to explain a query on a collection were refused for good, while a member with `keep 1` was being replaced.

**Cause.** `explain` resolved each document by itself, held none, and read the manifests afterwards.

**Fix.** It uses the command of [races/01](races-01-into-read-a-collection-of-two-moments.md). No way is left to look up a query's versions without holding them.

**Cost.** A removed version's files stay for up to a minute after an `explain`.

**Test.** `ClusterReadersTest.explainHoldsTheVersionsThatItReads`.
