# A hot key that a join's sample missed filled one task's heap

**Seen:** it was a known issue. `eval` showed it with 100,000 rows of one key in nine tiles, each carrying 1,200 bytes, on a heap of 256 MB.

**Cause:** only a sample of one tile in 16 said which keys to cut into slices. It also misses a key that has under three rows in every tile, and may forget one among over 1,024.

**Fix:** a partition that passes 24 MB and four times its share of the rows stops. The query then runs again with `SetPlan.withCarefulPairs`, which counts every key in an exchange of its own (`CountedKeys`).
It does so too after any `QUERY_OUT_OF_MEMORY` in a plan that lists pairs, since a holder's reply could be the first to overflow. No test makes that happen.
Slices of 16,000 such rows still overflowed, so that plan's have 4,000.

**Second fix (k/25).** 7,000 rows of one key with 40 KB each still overflowed that heap, while as many of different keys didn't. The count now also weighs a row once more for each KiB that it carries, which reads those strings a second time.
`JoinsTest.wideRowsOfOneKeyAreCutByTheirBytes` shows it.

**Not chosen:** to stream the larger side through the partition needs no second run, but pairs then have no fixed order, which pages and positions need. To count always costs every join an exchange.

**Test:** `JoinsTest.aHotKeyThatTheSampleMissesIsCutToo`. A quarter of the random joins also run the careful plan.
