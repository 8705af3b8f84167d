# writes9/06: a missing file gave `WRONG_FORMAT`

**Found by** a model testing the fix of connectors/08, which had caused it. It was never released. Any failed listing of an append to a JSON document said "a source in xml".

**Cause.** Such a request now begins its upload, to learn of a version. It had XML as a stand-in for its format, and the append was judged by that. No test of the fix appended.

**Fix.** An append whose sources aren't listed isn't judged.

**Cost.** None.

**Test.** `RepeatedFetchTest.aServersRefusalStopsAnAppendThatHasFetchedEverything`.
