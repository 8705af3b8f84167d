# Exchanging groups

**The problem.** Every key went to one coordinator. That capped a query at 20 million groups. It also set the busy hour's p99: on 16 workers,
C4 and C7 (200,000 keys) sent 30 MB to one thread, and took 0.55 and 1.1 s against a median of 60 ms.

**The roofline** for C4 with 2 GB on each two-core worker: its tasks list about 0.7 million keys, of which 0.17 million differ. At 35 ns each to
number, write and merge them, that is 13 ms beside the scan. It then sends 1 MB and receives 1 MB, at 6 bytes a key, and merges 0.17 million
more in 2 ms. With one more round trip, the wait should be the filter's plus about 25 ms.

Unless they say otherwise, figures are from a 32-vCPU AMD EPYC VM at a load of 60 to 120, where a repeat can differ twofold.

## Who merges, and when

A slot takes the first of several attempts, and a merged table can't be taken apart. So nothing may be merged before the driver has chosen.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| Tasks push partitions to reducers | A reducer must keep each task's input apart until the barrier, and a lost reducer costs every task |
| One table for each thread, across tasks | Saves perhaps 5 ms, but one lost race spoils the whole table |
| A round in which each worker combines and partitions | Another round trip, and everything is written twice |
| Ranges of keys, so that the order is global | Needs splitters before the first run, or sorted runs at 15 to 35 ns a key more |
| **Runs ordered by hash; the holder merges what a fetch names** | Chosen. The number of partitions is picked afterwards, and the merge is in a small table |

Partitions go through the scheduler as if they were chunks, so hedging, retries and fairness came for nothing. The first differential run with
three workers that lose their runs passed, because a partition's frame is the driver's frame with fewer rows. The one thing that changed is a
group's number, which was its rank by key. Rows that tie now carry their keys.

A worker, not a task, decides to keep groups. A task of 8 MB has 3,000 keys whether the document has 4,000 or a billion.

## Sizes

We began with runs of 4 MB and partitions of 2 MB, to spare calls. In a heap of 256 MB, G1 treats every array over 512 KB as humongous. One worker
had 101 collections for those and 31 full ones in four queries, and its collector took as long as its tasks.

Process CPU ns a post, on 3 million posts with 13-digit ids, two threads and a 256 MB heap; the median of the last three runs, side by side:

| Run, partition | Distinct ids | Duplicated ids | Daily users |
|---|---|---|---|
| 4 MB, 2 MB | 1,050 | 1,056 | 730 |
| the same, with G1 regions of 4 MB | 860 | 636 | 680 |
| 0.5 MB, 2 MB | 883 | 760 | 650 |
| **0.5 MB, 0.7 MB** | 776 | 500 | 563 |

That is still five times the 150 ns that we had reckoned on. The profile is flat: about 30% numbering keys, twice, 15% spelling the
stored ids, and 10% writing runs. An id of eight digits or more is a long string, though it would fit a word.

Every partition reads from every run, so small sizes cost the square of the keys. We let both grow from 1,024 partitions on, and on
16 machines of 4 cores a median for each of 5 million authors then ran out of heap. They now grow from 4,096, and less.

## Looking keys up

`[@ref = //x/@id]` sent the set to every worker, and so did a group's value that its members use, and a median's brackets.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| Every worker downloads the set to disk | Doesn't scale with the cluster |
| A call to the key's owner for each tile | Owners must hold their partitions merged, in memory |
| The compiler plans a join | A further pass in every such plan, or a second plan to start again with |
| **A task notes the keys that it can't answer, and runs again** | Chosen. It needs nothing of the compiler, and serves all three uses |

It reads the document twice, and costs about 3 µs a key: four times a distinct count. Lost questions aren't made again, since a task that finds no
answer asks once more. A chunk's answers must fit in memory, which is the largest table that any task now holds.

## Medians

Brackets became tables, so they partition like any other. A histogram's partition goes by its group alone, which is safe because its buckets
are bounded. Whether to list a bracket's numbers exactly had gone by the total over all groups. With 100 million groups that would have let one
of them put 800 million numbers on one worker, so each group now decides for itself.

## When groups look keys up

Two forms still brought every group to the driver, and so stopped at 20 million: a filter that tests groups against a path from the root, and a
median in a second `group by`. Both have a sink over partitions that reads a second large table by other keys. Only passes could ask.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| Partition the groups again, by the key that they look up | A plan of its own for each look-up, and the rows have to come back |
| Force partitions wherever a large table is read | Whether a source goes by partition fixes its groups' numbers, and is decided before later tables have a size |
| **A partition asks as a chunk does, and the driver asks for groups that it has** | Chosen. The loop that sends, answers and sends again is shared. The driver can wait, so it never guesses |

An answer is filed under the number of the task that asked. A chunk and a partition with one number share theirs, which is harmless: an answer depends
only on its key. `distinct-values($k)[. + 1 = $k]` reads one table both as its rows and for look-ups, so a partition can now defer its look-ups to the whole.

## Sets in a partition

A table's size counted 200 bytes for each group's object, and a joined string's set may have thousands of items. A partition of 3,500 such groups could so
hold gigabytes. We found that by reading, not by a failure. Sets now report their items, and a table of sets is sized by the sum of its parts, not by its distinct keys.

## What it gained

In the busy hour on 16 machines of 2 cores, C4's median wait fell from 306 to 185 ms and its worst from 593 to 319. C7's fell from 828 to 252, and
from 1,472 to 319. That is 11 queries of each, and the two builds differ in much else. We had aimed at 100 to 150 ms, and missed.

On 16 machines of 4 cores with heaps of 256 MB, 100 million distinct ids took 5 to 6 s, the join 27 s, and a median for each of 5 million authors
40 s. That is over 3 µs of a core for each distinct id, against 0.7 in one process on the same 100 million. We didn't find out where the rest goes.

## On 20 GB, with a worker killed

[The figures](scaling-before-0.6.md#large-answers) are from 8 machines of 4 cores and 150 million posts. Ingest through one stream took 147 s. A script on the victim's machine watched the query's
progress, and killed the worker once a fifth of a chosen superstep's tasks were done.
Making its runs again took at most 2.6 s.

Yet the kill seemed to cost `distinct-ids` 22 s and `daily-users` 11, with little more task time. The fault was in the method. The script asked the first coordinator, and one that is asked about a running query runs it as well:
the logs show one query ending on two coordinators. `authors-by-thread` happened to be the first coordinator's own, and there the kill cost 4 s of 27. We saw this only after the machines were gone, and didn't measure again.

Twice the script hit a pass over the chunks in place of a merge, because a query's superstep numbers depend on its plan. `authors-by-thread` was run again for that: the first kill, in its grouping pass, gave 28 s.
That second run outlasted its driver, so its answer was compared with the checked one of `authors-below-threads`, which is the same number. Workers that were only slow were also taken for lost in runs with no fault, at a cost of under a second each.

## Wrong guesses

- The sketch took its ranks from a hash's first bits, which are also the bucket's. Within one partition they are all alike, so a second exchange
  saw "few" keys and sent 3 million groups to the driver. Answers were right, and only a small heap showed it.
- We thought that 300 ms of silence meant a lost holder. On a starved host it was a collection, and half the long queries repeated a worker's
  share for nothing. The wait now grows with the query.
- A constant median, once "too large to send" in a test with a limit of 0, read its stand-in as an empty table. A stand-in now throws.
- Distinct authors below each thread built every set twice, once only to learn which overflowed. Nodes with over 4,096 items are now grouped
  without that: 6 supersteps in place of 10.

## What is left

- A reducer waits for its fetches on a task's thread, and doesn't ask for the next partition meanwhile.
- Each round fetches its partitions anew, so "the top 20 of" a grouping merges it twice.
