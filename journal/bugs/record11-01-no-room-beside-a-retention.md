# record11/01: without room for its result, a query failed beside a retention

**Found by** a model recording a load. Under `keep 1`, `spinecut query` exited with `NO_ROOM_FOR_RESULT` and no row if an append landed while it ran. With no retention it went on by pages.

**Cause.** The page comes alone only if the later ones can be computed, and the test for that was whether the version is still listed. Holds for rows came later, and made that too strict.

**Fix.** The attempt takes the hold, and then asks what a later page would ask.

**Cost.** One more entry in the catalog's log, only when there is no room.

**Test.** `StoringTest.aRetentionDoesNotStandInTheWayOfTheRest`.
