# known/14: errors where sequential evaluation has an answer (open)

**Found by** a model reading the journal and the manual against the brief.

**How it shows.** NaN from `number()` in a recursive function is `NOT_A_NUMBER`. An unused `let` or `order by` may raise an error. `MISLEADING_PATH` can refuse a right path. `QUERY_OUT_OF_MEMORY` is final, yet depends on the heap.

**Done so far.** One wrong `MISLEADING_PATH` (answers/09), and several queries that ran out of memory (groups/02, groups/04, files/04). The rest is not attempted.

**Test.** `OpenBugsTest.nanPassesThroughAFold`, expected to fail.
