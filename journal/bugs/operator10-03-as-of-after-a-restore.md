# operator10/03: after a restore, `--as-of` answered from an older version

**Found by** a model testing the operator's tools. A sum that had been 250 was 100.

**Cause.** The backup's version counted as the latest for all the time that was lost.

**Fix.** A restore or an accepted loss records that stretch, and a time inside it gets `NO_SUCH_VERSION`. A backup of an earlier format begins its epoch under rules that must not change, so it records none.

**Cost.** Documents that didn't change are refused too, as nothing tells them apart.

**Test.** `ReadersTest.aRestoredCatalogDoesNotGuessAtTheTimeThatItHasLost`.
