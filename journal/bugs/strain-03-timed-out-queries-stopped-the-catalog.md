# strain/03: timed-out queries on a collection stopped the catalog ten minutes later

**Found by** a model testing under strain.

**How it showed.** Twenty queries on 1,000 documents passed their deadline. When their holds ran out, the idle catalog was unavailable to everybody.

**Cause.** Each query had 1,000 timers, and each timer renewed all 1,000 holds. A command took 64 timers before it fired any, so the first renewal didn't cancel the others.

**Fix.** A query has [one hold and one timer](strain-02-queries-on-a-collection-stopped-the-catalog.md). From format 6 a cancelled timer never fires, and a command fires no more once its timers have gone through 1,000 members. In any format, a timer whose hold has been renewed does nothing. That leaves the very same state, so older logs replay as they did.

**Cost.** None known.

**Test.** `CommandCostTest.unattendedQueriesOnCollectionsAreReviewedOneAtATime`, in formats 5 and 6.
