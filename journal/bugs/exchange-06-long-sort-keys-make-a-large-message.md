# leads-sched/02: sort keys with a long common start made a large message

**Found by** a model reading the code of stored results.

**Cause.** A block's bounds are cut at 256 bytes. If all keys share those, one merge takes every block, and its request had 512 bytes of bounds for each. At some GB of rows that passes a worker's limit on messages.

**Fix.** A bound that the block before has too is not written again, and the reader shares its array. A block then takes under 60 bytes. Stored tables have no bounds, so their bytes are the same.

**What remains.** It is still one merge, on one worker, with a deadline that grows with its size. Longer bounds would move the threshold only, and bounds of varying length would no longer ascend.

**Test.** `PileTest.keysThatShareALongStartCostAMergeFewBytesForEachBlock`. A result of several GB was not run.
