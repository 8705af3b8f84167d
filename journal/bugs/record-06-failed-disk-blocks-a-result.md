# A result whose last holder had a failed disk was never computed again

`record/06`, found by a model checking a record of clients' requests.

**How it showed.** Two holders of a result's file were wiped in turn, and then the third's disk failed under its running worker. Every download got `RESULT_UNAVAILABLE`, though the version was whole.

**Cause.** A copy was given up only if its holder had none, had a corrupt one, or was dead. A worker with a failed disk answers pings.

**Fix.** `DISK_FAILED` counts as no copy, which deletes nothing. The first two losses are now [repaired](known-5-results-and-drafts-not-repaired.md) as well.

**Cost.** None.

**Test.** `StoredResultsTest.rowsAreLostWhenEveryHolderSaysSo`.
