# operator10/03: after a restore, `--as-of` answered from an older version

**Found by** a model testing the operator's tools. A sum that had been 250 was 100.

**Cause.** The backup's version counted as the latest for all the time that was lost.

**Fix.** A restore or an accepted loss records that stretch, and a time inside it gets `NO_SUCH_VERSION`. A backup of an earlier format begins its epoch under rules that must not change, so the raise to format 6 records it.
The restore notes the backup's time, and the leader puts that into the raise, since voters that another release restored lack it. Without it, the stretch begins at the backup's last commit.

**After an accepted loss** (operator11/01) the stretch began too late if the stopped catalog had changed its leader. If the lost entry's leader is unknown, it may have led between any two known ones, so all those gaps are refused.

**Cost.** Documents that didn't change are refused too, as nothing tells them apart.

**Test.** `ReadersTest.aRestoredCatalogDoesNotGuessAtTheTimeThatItHasLost` and the two after it.
