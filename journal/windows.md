# Windows: a range of positions in one scan

**Problem.** `ancestor::*[position() <= 10]` was ten picks of the nearest ancestor, each waiting for the one before, and each pass
repeated the earlier ones. The moving average over commits (G3 in `bench matrix`) took 24 supersteps and 669 CPU seconds a GB in
release 0efdcc4, and positions stopped at 16.

## The design

A start sees a target just if the right *number* of counted rows lies between them. That is symmetric, so one summary serves both
directions: the totals of the nearest values, listed by that number, and a count. It has at most `high` entries. Ancestors, siblings,
`following` and descendants differ only in which rows a neighbour or the hole sees.

In a tile the counted rows go on a stack, and a row's axis is a run of its slots.

| Option | Verdict |
|---|---|
| Ranks from a count scan, and a map of the nearest ranks as a monoid | Reasoned only: the algebra comes free, but it takes a second pass |
| Running sums on the stack | Built, for sums and counts: one subtraction a row at any width |
| Blocks of the window's width, with prefix and suffix totals | Reasoned only: constant work, but a star at a block's edge recomputes the block for each child, and short windows fit no block |
| Totals of 1, 2, 4… slots | Built, for all else: log(width) a counted row |
| The same run backwards, with every flow turned round | Built, for `//b/ancestor::a[5]`, which took a pass a position too |

Long numbers are summed limb by limb, and their maxima compare rows without objects. Sets and strings are totalled only for the rows
that ask, since each total may be as large as the window. A walk still follows a window hop by hop, up to 16.

`(.//b/..)[3]` needed no kernel: the rewriting that makes a path count each node once turns it into `descendant-or-self::*[b]`.

## What each step gained

Task ms a GB on G3, 256 MB, one core of a shared AMD EPYC VM with a load of one to six times its cores. Single runs, each on that
moment's main branch, so other work on the engine is in the differences.

| | Supersteps | ms a GB |
|---|---|---|
| Release 0efdcc4 (32 MB) | 24 | 669,000 |
| One scan; the field is a full double, so an object a row | 4 | 7,050 |
| Sums by limbs | 4 | 775 |
| Only the rows whose name the plan wants, and their ancestors | 4 | 280 |
| The same with larger tiles, under the heaviest load | 4 | 475 to 545 |

**That misses the aim of tens of ms;** G1, a count under ancestors, took 22 to 30 in the same runs. The window's own loops are about a
quarter of the profile. The rest is spreading each limb over all rows of the tile, though only the commits have one, and estimating
the quotients over all rows too. Packing both for the rows that have a number took G3 from 524 to 386 ms a GB.
Side by side, 90b9b704 took 710 and the engine with all later work 394. G1 took 16 to 21, so the aim is still missed: a double has four limbs, and each is a window.
On the plain shapes a window's sum takes about three times a sum over all ancestors, and twice the passes.

## Parents

We expected `../../x` to gain from being the window `[2]`. It lost: T6 took 4 supersteps and 189 ms a GB, against 6 and 84 for two
scans of one level, whose kernels are vectorized. Runs of three or more steps are windows, to keep such a query within 6 supersteps;
we didn't time where the work breaks even. Masks keep their own scans, which share a pass.

## Width

A summary holds `high` objects, so the limit is 10,000. A chain took 1.1 times the balanced tree at a width of 16, 1.5 at 1,000 and
4 to 5 at 10,000, where a tile's boundary is a third as large as the tile. Three changes mended that. The worst deep shape ÷ balanced, and its task ms a GB, at 10,000:

| Query | Before | After | Change |
|---|---|---|---|
| a sum over ancestors | 5.5; 4,090 | 2.0; 1,090 (1.2 to 1.5 in three other runs) | a summary is an array of longs |
| a maximum | 4.2; 8,380 | 1.8; 1,970 (1.5 and 2.6 in two others) | that gave 2.1; then blocks in place of doubling |
| `//*/ancestor::*[position() <= 10000]` | 3.1; 13,600 | 1.2; 1,290 | a mask is a sum, which runs backwards as differences |

We had dismissed blocks because a star at a block's edge recomputes it for each child. With blocks of half the width or less, a block's suffixes are first
needed when the stack has grown a whole block past it, and that growth pays for them.

Of 12,400 random queries with positions, every one that was accepted before still is, and 29 more.
