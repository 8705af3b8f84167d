# clients5/08: a `limit` of 2⁶³ − 1 was refused by a message that allowed it

**Found by** a model testing the API.

**How it showed.** `?limit=9223372036854775807` got "must be a whole number from 0 to 9223372036854775807".

**Cause.** A number in a URL could have only 18 digits.

**Fix.** It may have 19. A page's `offset`, to which rows are added, goes up to 2⁶², and its message says so.

**Cost.** None.

**Test.** `ClusterResultsTest.rangesFromAnyCoordinatorMakeOneFileAndRunNoTask`.
