# The order of a tile's rows

Rows are stored in preorder. A level order makes scans several times quicker, and was built and measured, but isn't in the product.
All times are from a shared 32-core EPYC VM with AVX-512, at a load of 90 to 180, so trust the ratios and not the times.

## The problem

In preorder a Boolean scan moves its marks to the parentheses, pairs those in rounds, joins the words with a stack and moves the result
back. A sum walks a stack row by row. On the plain shapes the scan is the largest part of a query, and the aim was a third of the
release's CPU. The floor is reading and checking 16 bits a row, about 150 MB for a GB of source: some 10 ms on a quiet core.

## The other order

`LevelOrder` puts a tall tile's longest path first, then its other roots. Each word of 64 slots then appends the first children of its
rows, and their next siblings. The shape is still two bits a slot. A scan down is two compresses a word, and a scan up or a fold two
expands. Nothing that a word appends may fall in that word, so slots stay empty where the forest is narrow.

The design came with the path cut into 64 stretches side by side. Here it is kept in order, so that Boolean scans along it are a shift
or a range. Sums and folds along it are then scalar, which is why the chain gains nothing from them below.

## Measurements

`./spinecut bench designs row-order --megabytes 48 --schemas threads,wiki,map,commits,entities,clades` orders the product's own tiles,
runs the engine's kernels and `LevelScans` on each, and checks every row. Tiles are in the cache, and marks are as dense as in Q1, Q2 and
Q4. The fold is Q6's, as a loop made for it in both orders. Nanoseconds a row, as preorder / level order, from the second of two runs:

| Document | Parent (Q1) | Ancestor (Q2) | Descendant (Q4) | Sum above (Q3, Q5) | Sum below (Q5) | Fold (Q6) | Slots a row | Ordering |
|---|---|---|---|---|---|---|---|---|
| balanced | 0.55 / 0.05 | 0.36 / 0.05 | 0.55 / 0.33 | 1.05 / 0.19 | 1.25 / 0.21 | 5.04 / 0.36 | 1.03 | 6.7 |
| random | 1.04 / 0.07 | 0.52 / 0.07 | 1.19 / 0.09 | 1.55 / 0.30 | 2.05 / 0.31 | 3.36 / 0.48 | 1.04 | 19.3 |
| chain | 0.30 / 0.07 | 0.25 / 0.04 | 0.24 / 0.06 | 0.49 / 1.35 | 0.59 / 0.85 | 2.36 / 1.61 | 1.00 | 8.3 |
| caterpillar | 0.33 / 0.05 | 0.23 / 0.04 | 0.23 / 0.06 | 0.50 / 0.27 | 0.59 / 0.40 | 3.05 / 0.71 | 1.00 | 7.5 |
| left comb | 0.39 / 0.07 | 0.28 / 0.05 | 0.28 / 0.08 | 0.67 / 0.41 | 0.80 / 0.66 | 2.69 / 1.09 | 1.00 | 9.1 |
| right comb | 0.38 / 0.07 | 0.29 / 0.05 | 0.31 / 0.08 | 0.56 / 0.40 | 0.64 / 0.66 | 3.87 / 1.13 | 1.00 | 9.9 |
| `threads` | 1.41 / 0.10 | 0.42 / 0.10 | 1.09 / 0.14 | 1.19 / 0.45 | 1.27 / 0.42 | 2.71 / 0.62 | 1.86 | 9.9 |
| `wiki` | 0.63 / 0.27 | 0.36 / 0.26 | 0.67 / 0.43 | 1.51 / 1.49 | 1.69 / 1.44 | 3.40 / 2.96 | 4.52 | 11.1 |
| `map` | 0.46 / 0.19 | 0.30 / 0.20 | 0.27 / 0.30 | 1.20 / 0.97 | 2.04 / 0.95 | 3.12 / 2.08 | 3.28 | 11.0 |
| `commits` | 0.51 / 0.08 | 0.34 / 0.08 | 0.37 / 0.11 | 1.28 / 0.44 | 1.65 / 0.53 | 2.78 / 1.74 | 1.54 | 12.5 |
| `entities` | 0.61 / 0.07 | 0.28 / 0.06 | 0.13 / 0.09 | 1.12 / 0.28 | 1.22 / 0.28 | 2.44 / 0.48 | 1.35 | 7.6 |
| `clades` | 0.60 / 0.06 | 0.43 / 0.06 | 0.47 / 0.08 | 1.29 / 0.28 | 1.89 / 0.39 | 2.83 / 0.60 | 1.00 | 13.1 |

The first run, on another seed, agreed within a factor of two but for a few cells: the chain's sum above was 0.55 / 0.46, the fold on
`commits` 2.33 / 0.59, and the fold on `wiki` 2.17 / 1.33.

| Other cost of the level order | Measured |
|---|---|
| At ingest | the last column above, and 0.5 to 3.4 ns a row for each column that is moved. Plain XML takes about 65 ns a row now |
| Positions, listings, sibling axes and export, which need preorder back | 0.4 to 2.7 ns a row to number the rows of a tile without a spine, and then the same move for each column read |
| Empty slots | at most 4% on the plain shapes; 1.4 to 4.5 slots a row on five of six schemas. One long list of children makes a forest narrow. Every mask and every operator would pay for them |

## Why preorder stays

The kernels gain 3.5 to 15 times on the plain shapes' Boolean scans, with one exception, but a query also reads, checks and compares. Taking
the kernel's saving off the engine's time, at 76 million rows a GB, gives Q1 about 2 to 2.5 times on `random` and 1.3 on the chain. That
is an estimate: no query ran on the level order.

On the realistic matrix, with equal time for each of its 61 forms, all scan kernels together were 20% of the tasks' samples. So free
scans would gain 1.25 times there, and the empty slots would take some of it back. Fields as columns had already removed most scans.

Against that, every operator would need a second notion of order, and the packed forests on which sums run today would need a twin.
A hybrid that keeps preorder and moves marks over for each scan loses, since a move costs as much as the scan. Storing only tiles without
lanes or empty slots in level order remains the way to the plain shapes' aim, and wasn't built. Neither were bounds on each tile's sums,
which would let Q3 skip most tiles.

## What preorder gained instead

In task ms a GB, medians of runs in turn in one process, on 24 or 48 MB.

| Change | Query | Before | After |
|---|---|---|---|
| Sums over children in ints, and as differences of a running sum where only leaves come between a row and its parent | M4 | 48.9 | 40.8 |
| | G2 | 198 | 175 |
| | T5 | 59.3 | 55.8 |
| A sparse scan is given its budget mark by mark, and climbs to the top only where trees have 32 rows or fewer | Q4 on `random` | 132 | 112; the release 109 |

The sparse climb had made Q4 1.2 times as slow as the release in turn, and 1.8 times in one earlier run apart: it passed most of the parentheses before each mark, gave up, and was
followed by the full scan. Q1 to Q4 on the plain shapes now take 0.8 to 1.05 times the release's CPU, so the aim of a third is missed.

Two things failed. Taking the running sum, compressing it and keeping its total in one loop was slower than the stack; as two loops it is
quicker. And a sum over the parent in ints was never reached, since queries ask for the parent's value as a maximum.
