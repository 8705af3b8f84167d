# files/04: 2 MB of sparse numbers could be neither exported nor searched

**Found by** a model testing files.

**How it showed.** 100,000 JSON lines, each with one of 128 keys and a number such as `3.1e-208`, gave a retryable out-of-memory error for ever: on export, and for `distinct-values` or `contains` over all keys.

**Cause.** To spell a column's numbers, the reader unpacked each limb into a long for every row of the tile, and kept it until the tile closed. 128 columns of 35 limbs took over 2 GB.

**Fix.** A limb is unpacked into a temporary array, and only the values of the column's own rows are kept. Their number is bounded when a tile is written.
Each limb that only some numbers hold still keeps a bit for each row, which is a sixty-fourth of what it kept.

**Cost.** One more copy of each value of a column that not all rows have. Not timed.

**Test.** `SmallHeapTest`, the trial `sparse-numbers`.
