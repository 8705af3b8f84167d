# strain/04: the history of queries on a collection got a 500

**Found by** a model testing under strain.

**How it showed.** After 50 queries on 1,000 documents with reports of bad lines, `GET /v1/queries` was a message of 502 MB inside the cluster.

**Cause.** A query's entry had each version's whole description, of up to 64 KiB, and the history sent 50 entries.

**Fix.** An entry keeps only the name, number and upload of each named version. The descriptions go to whoever is to run the query, and a coordinator's waiting queries share one copy of each. The history is abridged in format 5 too.

**Cost.** Adopting such a query reads its versions' records again.

**Test.** `ReadersTest.onlyWhoeverRunsAQueryIsSentItsVersionsDescriptions`.
