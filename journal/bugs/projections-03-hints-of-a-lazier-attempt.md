# projections/03: a hint depended on which attempt answered

**Found by** `ProjectionsTest`, on a count of groups that are sorted by a version. The projection gave a hint about that sort, and the source didn't.

**Cause.** A projection gives the hints of the query as it is written. The source gave those of its last attempt, and a lazier attempt leaves out a sort that is only counted.

**Fix.** A projection doesn't serve a query with such a sort. Having each run give its first attempt's hints also passed that seed, and would let it.

**Test.** `ProjectionsTest.randomQueriesGetTheSameAnswersFromEither`, seed 82.
