# record/07: after the clock was put back, the history showed no newer query

**Found by** a model checking a record of requests against the promises.

**How it showed.** Fifty queries were asked with the voters' clocks a day ahead, and five after they were put right. The history listed none of the five.

**Cause.** It was ordered by the leader's wall time.

**Fix.** An entry has an order, which is the wall time or one more than the last order, whichever is greater. The log's index would have sorted below every entry from before the upgrade, and starts again at a restore.

**Cost.** Eight bytes for each unexpired query. It holds from catalog format 3.

**Test.** `CatalogStateTest.theHistoryHasTheNewestQueryFirst…`.
