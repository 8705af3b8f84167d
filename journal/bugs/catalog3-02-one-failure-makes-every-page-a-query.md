# catalog3/02: after one failure to store, every page ran the query

**Found by** a model trying to break the latest fixes.

**How it showed.** A coordinator computed each page, though the result had since been stored.

**Cause.** `Paging.failure` hid the stored result, and was cleared only when computing a page failed.

**Fix.** A stored result is always tried. A retryable failure other than want of room is forgotten once a page has been computed in its place.

**Cost.** While such a fault lasts, each page first tries to store.

**Test.** `QueryServiceTest.oneFailureToStoreDoesNotKeepPagesFromRowsThatAreStoredLater`. The forgetting has no test of its own.
