# The dearest scans

## The problem

Scans without many keys were 41% of the busy hour's task time. A mix should cost 30 task ms a GB, and no form over 100.
We ranked the 79 forms of `bench analysts` sets 3, 4, 6 and 7 that have no join, no search of prose and no more than some thousand keys. Set 5 was held back.

**Their profile is flat.** Copying and checking sections is 9%, operations on masks about 15%, and choosing a tile's view 10%. No other method has 2%.
So we also wrote documents against the known weak spots, which are now set 9. Their forms cost up to 4,200, and those causes were few and deep.

## Figures

Thread CPU ms in tasks for each GB of source, on 120 MB of each document. Each set ran in one process with a worker's compiler flags, its forms taking turns for 30 s.
The host was a quiet VM of 32 vCPUs (AMD EPYC). A form's figure is the median of three processes, run alternately on f9fdeb7f and 30ce3005. That has the first six changes below.

| Mean of | Before | After |
|---|---|---|
| the 79 forms | 57 | 48 |
| set 5, held back, with its searches and many keys | 48 | 43 |
| set 9 | 679 | 180 |

Nine of the 79 cost over 100, and seven still do. No form of the six sets got over 1.05 times dearer. Set 9's dearest forms varied by half between processes before, and by an eighth after.

| Form | Before | After |
|---|---|---|
| `phylogenies/largest-clades-of-a-mutation` | 389 | 186 |
| `ethereum/largest-payments` | 106 | 35 |
| `contracts/latest-of-a-buyer`, held back | 74 | 39 |
| `phylogenies/greatest-divergence` | 261 | 214 |
| `phylogenies/lineage-a-month` | 61 | 46 |
| `certificates/logging-delay` | 96 | 93 |
| `filings/largest-by-assets` | 4,179 | 215 |
| `filings/cash-by-country` | 2,142 | 275 |
| `ledger/largest-invoices` | 1,324 | 88 |
| `ledger/gross` | 316 | 181 |

## Changes

A gain is put down to a change where a form hardly runs the others. Those marked * were timed on a busy host, with both builds in one process, where equal code differed by 5%.

| Change | Its gain |
|---|---|
| **A cutoff for a call's top tens** (`Cutoffs`). Each task found ten rows of its own, with their positions and values. Now it starts from the tenth best of the tasks before it. A listed number is computed on the listed rows, and not on the whole tile | top tens take 0.33 to 0.76. These calls had 15 tasks, and a worker with 1 GB has 125 |
| **Outliers' limbs stay sparse.** Three of a column's six limbs had 30 holders in 19,000. Their sums, products and moves now know that they are 0 elsewhere. A limb is split only if its sum may overflow, and not if its bound times the rows may. A maximum over an array finds its rows first, with no object for each | 0.34 to 0.57 on four of `ledger`'s six forms |
| **A total over a path goes down from the rows that want it** (`ChildTotals`). Six steps had each moved all of a tile's numbers up a level, for each limb | `cash-by-country` fell from about 0.7 to 0.2 of its first time* |
| Times in several zones are read packed, and a prefix of a date is spelled from its day | `lineage-a-month` 0.75, `weekend-hours` 0.70 |
| `=` and `!=` between strings of one dictionary compare codes | `reverted-by-another` 0.79 |
| Working masks go back to the scratch, short columns get short arrays, and a task's fixed work is less | about 3% on forms that nothing else touched, which is near the noise |
| **A cut leaves small trees beside a large one with their parent,** as it did leaves. A genome's `node_attrs` had been a root of the next tile, so every step of a path through it took summaries | 0.74 to 0.86 on five of the seven dearest forms on trees, and 0.88 on the mean of 30*. Tiles and stored size are the same within 2%. Only new chunks gain |
| `ends-with` on sliced strings tests one place, and spells nothing. Numerals in a dictionary are parsed in bulk | not timed |
| The census lists a tile's common names before its rare ones | not timed. A member of every record had been unlisted behind 3,000 sparse keys |

**The cutoff gives up a task's purity,** which [an earlier round](scans-of-projections.md) wouldn't. But outputs of sorted listings were never kept for reuse. A cutoff is the last of some real rows, so no row of the answer comes after it, and any attempt's output serves.
It belongs to one call, and not to the cached plan, which a query on another version may share.

**The cutoff was taken out again,** after these figures. That a task is a pure function is one of the design's fixed invariants, and a gain doesn't lift it. We found no wrong answer from it. So top tens have lost most of the gain above, and the mix's figures include it.
Its code is in 30ce3005. [A pure form](a-cutoff-for-top-tens.md) now gets its cutoff with the task's input, from a first wave of tasks.

**Chains.** Six forms on a chain and on a balanced tree, each of 150,000 records with nested members, took 0.74 to 1.06 of their time before*. The chain's are 0.5 to 0.9 of the balanced tree's, but for a top ten by a count of descendants: 2.3, where it was 2.1.
At first `max(//a/sum(a/m/k/v))` got 1.25 times dearer on the chain. A summary went down the path from the tile's roots, and the sink then did it all again. Totals on roots now share the whole column.

## What failed

| Idea | Result |
|---|---|
| Tiles twice as large, which halves whatever a tile costs | the mean fell by only 9%*, look-ups rose by up to 28%, and the allocation by half. **So the fixed cost of a tile is under a fifth of the mix,** and we didn't build a plan that is resolved once for a chunk |
| Huge pages for the heap | 70.4 against 69.5 |
| Keeping 160 MB of scratch, where wide numbers passed the 16 MB and allocated up to 6 GB for each GB read | the dearest forms' allocation fell by 80 to 99%, and their time by under a fifth. We had expected most of it. The limit now follows the heap, up to 48 MB |
| Checking sections in place | not tried: a checksum over a mapping whose disk has failed ends the process |
| A stored form for short strings | not built. We estimate that by position they would take about 1.8 times the room, and first and last bytes as columns a seventh more |
| Guessing fewer boundaries | not tried again |

We couldn't make the census mark the commonest names as incomplete, on three documents with 5,000 to 9,000 keys. By the code it takes a chunk that lacks the name, since a report doesn't say which names it left unlisted.

## What is left

The mix misses its 30 by 1.6 times. Forms on trees with nested members cost 120 to 260, less a quarter with the new cuts. Each step of a path there is a scan of all rows, where a tile with paths pays nothing.
Closing that gap takes paths for tiles in which names recur. Quantiles read everything twice. Functions of short strings without a dictionary cost 160 to 350.
