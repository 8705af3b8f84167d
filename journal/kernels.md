# Kernels

**The problem.** A scan has to cost a nanosecond or two a row on any shape. All figures here are from a
32-core AMD EPYC VM that other work kept busy, so they compare only within a table.

## First round: one tile at a time

Nanoseconds a row on tiles of 24,000 rows, best of 15, including the decoding of depths.

| Kernel | First version | Then | What changed |
|---|---|---|---|
| depths from parentheses | 0.37 to 0.45 | 0.12 to 0.17 | a table for each byte, into ints, became one vector compress for 32 tokens, into shorts |
| the spine of a deep tile | 1.1 to 2.0 | 0.36 to 0.44 | a scalar running minimum became a segmented one over 32 lanes |
| has a marked descendant | 0.7 to 3.3 | 0.33 to 0.44 | the same kernel |
| has a marked parent | 1.4 to 2.1 | 1.1 to 1.25 | marks as bytes and not bits |
| has a marked child | 1.4 to 1.75 | 1.5 to 2.1 | the same; no gain, nor from a stack of ints |
| sum over ancestors | 1.2 to 1.4 | 0.8 to 1.1 | only the depths |

The spine mattered most. It costs nothing on a balanced tile and is the whole of a deep one, so it alone
decided deep ÷ balanced.

**A wrong guess.** We expected a chain to be slowest for sums, since each row loads what the row before has
just stored. It was the fastest shape (0.82 against 0.99): this processor forwards such stores for free.
An older one may not.

**Not built.** A stack machine over bits, 16 stretches of parentheses to a vector, should bring the parent and
child axes to about 0.6 by our count of instructions. It is intricate, and the p99 belongs to the numeric
classes.

## Second round: whole queries

`bench matrix` then showed JSON at three to ten times the cost of XML a byte. Every field is a row, so Q1 has
three scans over children and two over parents, each visiting all rows: 43% of a profile of Q1 to Q5.

- A tile now finds each row's parent once. A scan over children then visits only the marked rows, and one
  over parents only the rows that other filters have left.
- Sums over ancestors and descendants, and folds, skip the leaves that neither give nor want a value. Whether
  leaves are wanted isn't known until the sum is used, so the column is computed on first use.

| JSON caterpillar, ms a GB | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 |
|---|---|---|---|---|---|---|
| before: wall time, load 40 to 60 | 1,783 | 1,085 | 1,211 | 676 | 1,654 | 4,924 |
| after: CPU time, load about 30 | 519 | 435 | 875 | 439 | 1,256 | 1,654 |

The clocks and the load differ, so part of that is noise; XML in the same two runs went from 173, 97, 310,
108, 505 and 609 to 110, 67, 261, 89, 429 and 489. JSON is still three to six times XML, with 163 million rows
a GB against 75, and the profile is now flat, with finding parents on top at 12%. The design that would
avoid it stores an object's scalar members as columns of the object's row, as attributes are. That changes
the format and gives every query on a field two cases, and we haven't tried it.

**What it cost.** Treating a missing number as a stored 0, to save a pass over the column, made
`//*[sum(@w) = 0]` miss elements without `w`: the range filter on the stored bits knew nothing of them. The
differential test needed 10,000 cases to find it.

**A trap.** A masked vector add inside a branch inside a loop wasn't compiled to vector code. It allocated
every vector, and was 22% of a profile while passing all tests. A flat loop with a blend fixed it. After a
change to a kernel, look at the allocation profile.

## Third round: the classes that set the p99

Fold kernels now leave out the cells that are 0 or 1 on a whole tile, and a sum over every row has a loop
with no list of rows. Side by side, twice, in CPU ms a GB of XML:

| | Balanced Q3, Q5, Q6 | Caterpillar Q3, Q5, Q6 |
|---|---|---|
| before | 390, 349, 461 and 391, 490, 459 | 242, 452, 475 and 227, 481, 548 |
| after | 257, 334, 331 and 259, 297, 471 | 221, 303, 391 and 214, 343, 453 |

JSON didn't move. With `-XX:UseAVX=2` nothing fell off a cliff: the XML caterpillar took 179, 144, 318, 232, 478
and 528 for Q1 to Q6.

None of this is enough for the busy hour at 1 GB a core. Four queries a second leave each 250 ms a GB before
the queue grows without end, and the mix costs more than that. We did that sum for the p99 of one query, and
not for the load, until the benchmark showed it.

A fourth round replaced the scans themselves: see [scans by words](scans-by-words.md).

## Tile size

We suspected that five columns of 32,768 longs overflow a core's 1 MB cache. Smaller tiles gained nothing
clear, and below 16,384 rows the fixed cost of a tile takes over. CPU ms a GB, the better of two runs:

| Rows a tile | XML caterpillar Q3, Q5 | JSON caterpillar Q1, Q6 | XML threads Q1, Q6 |
|---|---|---|---|
| 32,768 | 371, 560 | 479, 1,542 | 46, 251 |
| 16,384 | 395, 449 | 727, 1,669 | 61, 293 |
| 8,192 | 373, 492 | 613, 1,730 | 109, 363 |
| 4,096 | 479, 543 | 822, 2,178 | 143, 519 |

## Plain twins

Only the kernels on planes ship with a scalar twin, for processors whose vectors have under 256 bits. The other twins are plain loops in
the tests, so that the product has each kernel once. A machine runs only the branches for its own width, and prose that one stores another
has to read. So `.ci/run` repeats those tests with vectors of 256 and 128 bits. Nothing has been run on an ARM processor.
