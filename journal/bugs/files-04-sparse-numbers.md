# files/04: 2 MB of sparse numbers could be neither exported nor searched

**Found by** a model testing files.

**How it showed.** 100,000 JSON lines, each with one of 128 keys and a number such as `3.1e-208`, gave a retryable out-of-memory error for ever: on export, and for `distinct-values` or `contains` over all keys.

**Cause.** To spell a column's numbers, the reader unpacked each limb into a long for every row of the tile, and kept it until the tile closed. 128 columns of 35 limbs took over 2 GB.

**What failed.** Keeping each limb by the column's values instead of by rows. Every limb still had a long for each value, though a number holds only two or three of the 35, and a mask of all rows. The test still ran out of its 128 MB.

**Fix.** A limb is unpacked as it is stored, with a value for each number that holds it, and is found by a ranked mask of the column's numbers.

With 101 such columns the query still needs about 80 MB, so the trial, which has a heap of 128 MB, uses 41.

**Cost.** A rank for each value read from a limb that only some numbers hold. Not timed.

**Test.** `SmallHeapTest`, the trial `sparse-numbers`.
