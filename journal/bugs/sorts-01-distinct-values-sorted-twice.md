# sorts/01: a group's sorted distinct values couldn't be sorted again

**Found by** `SparseDocumentsTest` in a full CI run, after the fix for the order of distinct codes.

**How it showed.** A second `order by` over a group's sorted distinct values was accepted, and then refused as `UNSUPPORTED` on a document with no codes. 0.4.0 refused it too, but from the query's text alone.

**Cause.** Values that may be codes get a real sort, which another sort can follow. Where the census rules codes out, the first sort is left out, and `OwnOrder` didn't take the bare or reversed distinct values that remained.

**Fix.** `OwnOrder` lists them first. Queries that were answered before keep their plans.

**Test.** `SparseDocumentsTest.aGroupsSortedDistinctValuesAreSortedAgainThoughNoneIsACode`. Its two queries were seen to fail through `spinecut eval`. No tester has tried the fix.
