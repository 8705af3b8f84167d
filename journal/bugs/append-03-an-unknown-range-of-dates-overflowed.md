# append/03: chunks were ruled out by an unknown range of dates

**Found by** a model testing appends. `day >= xs:date(…)` counted 0 after an append to what a5670f57 had stored, and also on an ingest with thousands of names in one chunk. It was never released.

**Cause.** A chunk of which nothing is known makes the whole version's range of times the widest. `Bounds.timeSpan` added 1 to its end, which overflowed.

**Fix.** Such a range gives no span. **Test.** `PruningTest.datesAreFoundBesideAChunkOfWhichNothingIsKnown`.
