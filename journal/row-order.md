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
lanes or empty slots in level order remains the way to the plain shapes' aim, and wasn't built.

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

## The second comparison

Preorder then got [links](scans-on-links.md) and [bounds on sums](bounds-on-sums.md), and the same command ran again, at a load of about 55.
Preorder's times include reading its links or parentheses. The sibling axis and the numbering are only for documents whose tiles mostly have no spine.

| Document | Parent | Ancestor | Descendant | Sibling | Sum above | Sum below | Fold | Slots a row | Ordering | Moving a column | Numbering |
|---|---|---|---|---|---|---|---|---|---|---|---|
| balanced | 0.31 / 0.07 | 0.18 / 0.07 | 0.21 / 0.21 | 0.30 / 0.04 | 1.51 / 0.31 | 1.77 / 0.39 | 3.36 / 0.55 | 1.03 | 10.1 | 0.9 | 0.8 |
| random | 0.36 / 0.07 | 0.24 / 0.07 | 0.33 / 0.12 | 0.34 / 0.05 | 1.62 / 0.31 | 2.01 / 0.33 | 3.38 / 0.51 | 1.03 | 18.1 | 0.8 | 0.8 |
| chain | 0.20 / 0.07 | 0.09 / 0.05 | 0.12 / 0.12 |  | 0.64 / 0.66 | 0.73 / 1.20 | 2.75 / 1.80 | 1.00 | 12.2 | 0.8 |  |
| caterpillar | 0.22 / 0.06 | 0.11 / 0.06 | 0.14 / 0.11 |  | 0.67 / 0.40 | 0.79 / 0.60 | 3.45 / 0.95 | 1.00 | 10.1 | 0.7 |  |
| left comb | 0.23 / 0.06 | 0.11 / 0.05 | 0.14 / 0.12 |  | 0.71 / 0.45 | 0.82 / 0.73 | 2.69 / 1.18 | 1.00 | 10.3 | 0.7 |  |
| right comb | 0.21 / 0.06 | 0.10 / 0.05 | 0.13 / 0.11 |  | 0.65 / 0.47 | 0.68 / 0.72 | 4.01 / 1.16 | 1.00 | 10.7 | 0.7 |  |
| `threads` | 0.26 / 0.12 | 0.15 / 0.11 | 0.20 / 0.21 |  | 1.33 / 0.57 | 1.55 / 0.51 | 2.75 / 0.74 | 2.09 | 9.6 | 1.2 |  |
| `wiki` | 0.26 / 0.28 | 0.15 / 0.28 | 0.38 / 0.56 | 0.25 / 0.19 | 1.83 / 2.00 | 1.90 / 1.48 | 3.24 / 2.80 | 4.94 | 10.3 | 3.2 | 3.1 |
| `comments` | 0.15 / 0.06 | 0.10 / 0.06 | 0.20 / 0.12 | 0.23 / 0.04 | 0.68 / 0.29 | 0.79 / 0.26 | 2.63 / 0.80 | 1.01 | 10.3 | 0.8 | 1.3 |
| `map` | 0.26 / 0.15 | 0.15 / 0.14 | 0.27 / 0.28 | 0.25 / 0.09 | 1.55 / 0.80 | 2.32 / 0.70 | 3.43 / 1.84 | 2.28 | 10.6 | 1.8 | 1.9 |
| `commits` | 0.24 / 0.10 | 0.13 / 0.09 | 0.16 / 0.20 |  | 1.74 / 0.56 | 2.10 / 0.59 | 3.39 / 0.90 | 1.54 | 14.1 | 1.2 |  |
| `posts` | 0.14 / 0.06 | 0.10 / 0.06 | 0.11 / 0.12 | 0.22 / 0.04 | 0.65 / 0.23 | 0.74 / 0.23 | 2.27 / 0.72 | 1.01 | 9.4 | 0.7 | 1.2 |
| `entities` | 0.22 / 0.06 | 0.12 / 0.06 | 0.14 / 0.12 | 0.21 / 0.04 | 1.18 / 0.24 | 1.29 / 0.24 | 2.37 / 0.40 | 1.19 | 8.8 | 0.7 | 0.6 |
| `clades` | 0.22 / 0.06 | 0.11 / 0.05 | 0.13 / 0.10 |  | 1.35 / 0.27 | 1.86 / 0.32 | 2.66 / 0.53 | 1.00 | 11.7 | 0.6 |  |

On Boolean scans the level order's lead on a random tree fell from 7 to 15 times to 3 to 5, which is 13 to 22 ms a GB of a query's 80. **On sums and folds it keeps its 5 to 6 times.**

### On the busy hour

No query ran in level order, so this is a model. We profiled each of the hour's 61 forms, and scaled the time in scans by its own document's ratios above.
The last column also scales the time in loops over masks and columns by the slots a row. Both leave out positions and listings, and so favour the level order.
Task ms a GB, as the mean over forms:

| Schema | Forms | Preorder | Of that, Boolean scans | Scans of numbers | Level order | With its empty slots |
|---|---|---|---|---|---|---|
| `threads` | 11 | 27.9 | 11% | 33% | 21.2 | 23.7 |
| `wiki` | 7 | 13.9 | 18% | 6% | 14.9 | 20.1 |
| `comments` | 8 | 16.6 | 0% | 0% | 16.5 | 16.5 |
| `map` | 6 | 13.0 | 10% | 7% | 12.2 | 14.3 |
| `commits` | 7 | 29.0 | 9% | 20% | 24.1 | 26.1 |
| `posts` | 7 | 5.9 | 0% | 0% | 5.9 | 5.9 |
| `entities` | 8 | 18.3 | 10% | 1% | 17.3 | 18.0 |
| `clades` | 7 | 37.3 | 10% | 15% | 30.8 | 30.8 |
| all | 61 | 20.8 | 9% | 15% | 18.2 | 19.7 |

So it would gain the hour 5 to 14%, and lose on `wiki`. Against that, a tile whose positions are read, or that is exported, pays 0.6 to 3.1 ns a row to be numbered and as much again
for each column, which is the cost of a sum. Ingest pays 9 to 18 ns a row and the same for each column, where it has no time to spare.

Preorder stays. The price is Q5 and Q6 on bushy trees, which cost what they did in the release and by these kernels would be two to three times quicker in level order.
