# A group's key in one word

**The problem.** With filters at a few ms a GB, groups were the slowest forms of the busy hour. A distinct count of authors (C4) and a
top ten of them (C7) spent 40 to 75 ms in the driver's one thread on 256 MB, for 60,000 keys. DuckDB answers C4 on 2 GB in 36 ms.

A profile of both put 26% in sorting the keys, 23% in the driver's merge and 19% in the tasks' own work. The sort was a surprise.
A distinct count shows no order, but asking "is this key empty" went through the sorted rows. And most keys tied on the
39 bits that were sorted as longs, since one `[deleted]` among `u123456` left no shared prefix to drop.

All figures are from a 32-vCPU AMD EPYC VM with one L3 cache, at a load of 20 to 190, where a repeat can differ twofold.

## The design

| Option | Verdict |
|---|---|
| A dictionary for each piece, and totals by its codes | Not built. Where most values are rare, as authors are, the column has no dictionary |
| Leave groups unsorted, and compare keys only where rows tie | Not built. Every operator on groups would have to know that their order is one of arrival |
| **A word for each value, numbered by the block, and sorted by radix** | Chosen |

A string of up to seven bytes, or a number of up to 53 bits with its scale, is its own word. Any other value has a hash as its word,
and its bytes beside it. One list of words is a tile's keys, a table's storage and, without the bits that all share, the wire form.
Hashes aren't sent: they are seeded in each process, so that no document can choose its collisions.

| Change | Before | After |
|---|---|---|
| Words, blocks and the radix sort: the driver's ms on 256 MB, with 3 to 6 of compiling (`bench matrix`) | C4 60, C7 75 | 13, 33 |
| Merging long lists in the order of their slots, in a table half as large: 458,000 keys into 189,000, median ms of 200, twice in turn | 29, 26 | 16, 13 |
| Counting a tile's rows by code in one loop (`Tally`): task ms for 13 groups of 6.5 and 7.6 million rows, of which half is a `mod` | 104, 135 | 82, 108 |

Sorting those 189,000 keys takes 3 to 7 ms.

**The roofline.** C4 chooses 0.4 million rows in a GB. At 5 ns to read a key, 5 to number it and 3 ms for the filter, that is 7 ms a GB.
It costs 43, so the budget of 20 for a group is missed. These are task ms a GB from `bench matrix` on 256 MB, one run of each build in turn.
They include the gains of fields as columns. What remains is spread over finding the rows, reading and checking sections, and numbering keys.

| | T9 | W6 | C4 | C7 | M5 | G7 | P5 | E5 | E6 | L6 |
|---|---|---|---|---|---|---|---|---|---|---|
| Release 0efdcc4 | 351 | 191 | 162 | 205 | 131 | 699 | 31 | 975 | 438 | 454 |
| Now | 88 | 38 | 43 | 77 | 95 | 105 | 24 | 60 | 52 | 160 |

On 2 GB, with four workers on 8 of those busy cores, C4's median wait was 119 ms and its least 75, before merging went by slots.
The filter alone then waited 55 to 83 ms. It wasn't measured on a quiet machine.

[Keys in bulk](keys-in-bulk.md) has what came next for the tasks.

## A cold coordinator

On 16 machines, C4 and C7 were the whole of the busy hour's p99 of 1 s, and C7 spent 200 to 500 ms in the driver after its superstep.
A coordinator's warm-up used documents of 120 elements, in the belief that it runs no kernel. But groups are rows there, and vector
code is slow until it is fully compiled. It now merges and ranks 36,000 rows' groups in each round, from outputs that are played back.

| The driver's CPU ms for a page of 1,000 out of 200,000 groups, in a new JVM with a node's flags | 1st | 2nd | 3rd | 4th | 5th |
|---|---|---|---|---|---|
| After 20 runs on a tiny document | 414 | 139 | 122 | 101 | 96 |
| After the rehearsal too, which takes 2.2 CPU seconds in the background | 74 | 66 | 64 | 72 | 61 |

## What failed

- **We expected a branch-free first probe to hide the cache misses.** It does in a task's small table. The driver's 6 MB table still cost 30 to 65 ns
  a key, where we had reckoned on 8.
- Ordering a list by 11 bits of its slots, alone, went from 27 to 21 ms. A region of 2 KB was still read at random. Thirteen bits and a fuller table did the rest.
- Values in the order of their hashes crowd one end of a table that grows on the way, so it is sized first.

## What is left

- A worker merges its tasks' tables one small list at a time, at random, after its last task: 28% of its time on C4. The coordinator then
  merges one list from each worker on one thread. Both are on the critical path, and neither is partitioned among threads.
- Every key passes through the coordinator. That allows 20 million. On 2 GB of comments and four workers, "are any ids duplicated"
  (5.8 million keys) took 4 s, and the distinct authors of each of 370 days 2.5 s. Both equal what Python's sets give.
- To scale with the cluster, a task would write one list for each partition of a fixed hash, as a slot of (superstep, chunk, partition), and a
  reducer would merge one partition and run the operators on its groups. Sinks over groups already merge in any order, so only their
  partial results would reach the coordinator. The exchange itself isn't built.

## Groups by depth

Task ms on 100 MB:

| | Chain | Balanced |
|---|---|---|
| Depth modulo 13: 13 groups on both | 82 | 108 |
| Depth: 6.5 million groups against 13 | 1,529, and 1,189 in the driver | 31 |

## Distinct values below each node

A node's own set holds 4,096 values, because sets of nested nodes can be quadratic. Below nodes that don't nest, grouping the pairs
(node, value) is linear, but sends every pair to the coordinator, and would refuse a large forum of small threads that sets answer.
So only nodes whose set overflows are grouped. That takes up to two more passes, in which a count spares small nodes their sets.
