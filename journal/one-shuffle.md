# One shuffle of rows

Unless they say otherwise, figures are from four vCPUs of an AMD EPYC VM at a load of 30 to 60, where the same run can differ by 30%. So we steered by
counts. "The release" is a5670f57. "In one process" is the real engine on `ManyWorkers`, with no network: *posts* is `bench keys`'s forum of 9 million posts in
2,011 chunks, and *events* is 4 million events in the shape of JSONBench's, with ids of 32 bytes. Every answer was compared with the release's.

## The problem

On the same documents a distinct count of a few thousand keys took 236 ms on 30 machines and 3,252 ms on 240, and a semi-join on 1.9 GB took 19 s. Four costs grew with the cluster and
not with the data. Each partition called each holder. In a look-up each chunk did too. Each task was told of every holder, and each worker was sent every small table, by the coordinator.
And `usefulReducers` counted a key once for each chunk that had it, so 4,096 keys made a partition for each worker.

## What things cost

Measured with the real client and server in one process, over TLS on loopback. Both ends are counted.

| | CPU |
|---|---|
| a fetch of 100 bytes | 0.12 to 0.18 ms (0.47 while the code is cold) |
| a byte more | 2 to 5 ns |
| **a new connection** | **14 to 27 ms**, and 30 to 190 KB. 500 idle ones take 1.3% of a core |
| counting distinct 32-byte keys in plain C, on decoded arrays | 17 ns a key |
| a superstep on real machines (earlier runs) | 20 to 40 ms on 240 |

The connection was the surprise. 240 of them on one core are 3.4 s, which is the 3,252 ms above: past 128 workers nothing connected ahead of the query. On real one-core machines that had
just started, a new pair seemed to cost over 100 ms.

## The roofline

For 20 million distinct ids of 22 bytes a row, on machines of one core. A key costs 17 ns, and 66 for each time that it crosses the network. The scan is left out.

| Machines | Keys each | Direct: calls; ms a worker | Two hops: calls; ms, with 25 for the superstep | Bytes each, a hop |
|---|---|---|---|---|
| 30 | 667,000 | 870; 55 + 4 = **59** | 270; 99 + 1 + 25 = 125 | 15 MB |
| 240 | 83,000 | 57,000; 7 + 36 = 43 | 7,000; 12 + 4 + 25 = **41** | 1.8 MB |
| 500 | 40,000 | 250,000; 3 + 75 = 78 | 21,000; 6 + 6 + 25 = **37** | 0.9 MB |
| 500, at 10 million keys each | 10,000,000 | 250,000; 830 + 75 = **905** | 21,000; 1,490 + 6 + 25 | 220 MB |

"Direct" is one call for each pair. The release made one for each partition and holder, and partitions grow with the data: 65,000 of them in the last row, or 32 million calls.
So neither shape wins everywhere, and the network's processor time, not the table's, is most of the floor.

## How others do it

| System | What we took |
|---|---|
| Spark's Magnet (LinkedIn's blog, "Introducing Magnet") | blocks number mappers × reducers and shrink as both grow, so merge them before they are fetched, and keep the originals to fall back on |
| DuckDB ("Parallel Grouped Aggregation in DuckDB") | small tables that are abandoned when full, partitioned by bits of the hash, with duplicates left to the partition's merge |

Magnet pushes while tasks run. We can't, since only the driver knows which attempt counts. The grid of two hops is the usual one for all-to-all messages; we looked for
a description of it in a query engine and found none to cite.

## The design

**Rows are opaque.** A row is a 16-bit bucket, a length and bytes (`RowBytes`). A run has rows in bucket order (`BucketRun`), so any range of buckets is one slice, and moving rows is copying.
Only `GroupRows` knows what is in one. A holder merges its rows before sending them only if the sketches say that this halves them.

**A hop is an ordinary superstep.** The lots are cut into *bands* and the buckets into *ranges*. A `Forwarder` copies one range of one band into runs of its own, and returns a receipt like any task.
So slots, hedging, spilling and recomputing came for nothing, and the invariants hold as they stood. A band is a set of *tasks*, not of workers, so a repeat gathers the same rows wherever those are by then.
One mechanism has four uses, and `Traffic` picks among them by the costs above:

| Bands × ranges | What it amounts to |
|---|---|
| √holders × 1, merged when read | a tree, for few keys |
| about √holders × √holders | the grid, for small data on many machines |
| any × a multiple of the workers | one stream for each pair. The partitions are placed on the worker that gathered their range, so a row is sent once |
| the same on one worker | a second radix pass, once a look into a run finds only a few rows |

**A task is told only of the holders that it calls,** in its own input. **A broadcast** is a forwarder with no holders: the driver gives the table to √workers, and every other fetches it from one of those.

**A key with half of the rows** is one row in each run, since tasks group first. A distinct count is partitioned by the pair. A question is asked once by each task.

| Other options | Verdict (reasoned) |
|---|---|
| Push to reducers while tasks run | A lost reducer costs every task, and attempts that lose must be taken out again |
| Forward inside a fetch, with no superstep | Saves 25 ms, but a worker then waits on behalf of others, and it needs its own blame, retries and memory |
| A holder merges all its runs at the first fetch | Cures the looks but not the calls. The hop does both |
| Carry each key's hash, so that it is hashed once | 8 bytes cost 24 ns to send, and hashing again costs about 5. What was dear was not hashing three times but *numbering* three times, and the holder's turn is now gone unless it pays |

## What each change gained

Calls on posts, in one process. Each column adds one change to the one before it.

| | The release | Reducers by distinct keys | Rows and the hop | Streamed answers, places, and a dearer superstep |
|---|---|---|---|---|
| 4,096 groups, 240 workers | 57,360 | 478 | 528 | 283 |
| the same, 500 | 249,500 | 499 | 539 | 530 |
| the same, 1,000 | 512,487 | 999 | 1,054 | 1,051 |
| distinct ids, 30 | 10,440 | | 1,144 | 870 |
| the same, 64 | 24,192 | | 2,108 | 1,385 |
| the same, 500 | 249,500 | | 19,666 | 11,958 |
| the same, 1,000 | 561,438 | | 28,849 | 18,650 |
| semi-join, 64 | 263,718 | | 13,549 | 11,752 |
| the same, 500 | 2,499,990 | | 93,489 | 53,331 |
| the same, 1,000 | 6,003,990 | | 151,400 | 91,003 |

For few keys the hop saves no calls. It spreads the 500 that one task would make in turn.

| Change | By itself |
|---|---|
| Holders in a task's input | bytes from the driver for the semi-join on 1,000: 69 MB to 4 |
| The hop | CPU ns a post for the semi-join on 30, 500 and 1,000, with no network: 1,413, 2,328 and 5,542 to 934, 928 and 947 |
| Placing partitions at their range | bytes sent for distinct ids on 30: 354 MB to 177. The release sent 135 |
| Broadcast | bytes from the driver for medians by author on 500: 380 MB in the release, 26 now |
| Keeping a merged partition for the next round | top ten of events on 4: 348 and 427 ns a row to 253 and 249, and half the calls |
| Answering questions as a stream | the semi-join on 4: 912 and 1,101 ns to 869 and 912; 955 MB to 754. We had reckoned on half |
| Opaque rows | no gain in CPU that we could tell from the noise |
| Numbering long values by their words first, and reading them as four words | distinct events: 155 and 143 ns to 163 and 167, so none. J2: 279 and 319 to 235 and 259 |

**What it costs.** A row stands alone, so it is larger than in the release's packed tables: 20 bytes for an id in place of 15. Where a first key has few values and is long, as in J2, each row repeats it, and
three times the bytes are sent (162 MB against 54, with the holder's merge left out too). A hop that isn't local sends them twice, and any hop spills them twice.

**All of it together, against the release,** in turn, in one process on 26 workers, in CPU ns a row: daily users 445, 416 and 392 to 373, 409 and 410; distinct events 305, 283 and 341 to 285, 250 and 278.
But they send 205 MB for 75, and 121 for 77, which at 3 ns a byte takes back the gain. So on a small cluster expect no faster distinct count, and on a slow network a slower one.

With real processes, on four workers and four busy cores, before merged partitions were kept and answers streamed; median wait in ms of 10, the release first: distinct events 934 and 875, top ten 1,200 and 1,098,
J2 1,091 and 969, the semi-join 689 and 724. The ranges overlap. On a quiet host of 32 cores, with 26 workers and 8 million posts, one run of `bench keys` gave 682 ms for `distinct-ids`, 1,428 for `daily-users` and 1,448 for
`sound-references`, with no retry. The release's three runs there and two of ours hit a time limit that we had set too low, so that is no comparison. `daily-users` took 2.2 µs of task time a post, five times its cost in one process, and we don't know why.

`bench keys --fault`, killing and pausing, was right in all 24 queries on 26 cold workers that shared four cores. Most of those with no fault still retried 6 to 27 tasks, as starved holders were silent for too long. We didn't run the release there.

## Connections

On real machines growing from 20 to 160, an early build with the hop was *slower* than none: 330 to 690 ms for the hop, nearly all of it waiting, because each query's random choice of workers made new pairs.
Three things followed. Workers now connect to all others at any size, one every 150 ms. Until that should be done, every query places its tasks in the same way. And a handshake isn't silence: the release
gave a holder up after 0.3 s of it, which we take for the 20 to 36 retries in queries with no fault. None of the three has been run on real machines.

## Wrong guesses

- We expected CPU a key to be cache misses. Tables of 30 KB, huge pages, a touched heap and another collector all gave the same 140 to 200 ns a row. It is instructions, spread thinly: spelling the id 35 ns, copying
  and hashing it into a list 11, numbering it 23, hashing and writing a row 24, and reading and numbering it again 20 to 28.
- We expected numbering without a branch to halve that step. Alone it takes 8 ns a key, and with a branch 9 to 11, since each store's address waits for the last load.
- A microbenchmark that repeated one list of 16,000 keys made the branch look twice as fast. The processor had learned the list.
- Partitions first stayed for a whole query with the holders of its first table, which may be two workers. And a fetched table weighed nothing in a worker's cache of supersteps. We found both by reading.
- The first cost model took a superstep for 10 ms at any size, and chose hops that saved nothing.

## What is left, in order

1. **Run it on 30, 240 and 500 machines,** and correct `Traffic`'s constants. It takes every worker for one core.
2. ([Partly done since](keys-in-blocks.md).) **CPU a key is not improved much:** about 150 ns against 17. What would pay is not spelling and numbering each occurrence (dictionary codes for a chunk), skipping a task's table where keys don't repeat,
   and a table that points into the rows it was given. A first key with few values could be a number in a list at the head of each slice.
3. **Joins.** Both sides are `Spread`s with one seed, and a partition's task builds a table of one and streams the other, as `Answering` does with questions. A pair is a row for the next exchange, or goes back by the bucket of its chunk.
   Rows that can't be merged make a hot key heavy: count bytes by bucket in receipts, give such a bucket several tasks that each take some bands, and send all of them the other side.
   That replaces `Asking`, `Asker` and `Questioning` wherever a plan can name the join, and with them the second pass over the document.
4. **Sorted results.** The bucket becomes a row's rank among up to 65,535 splitters from a sample, ending in the row's position so that equal keys split. A partition sorts itself and writes its own files of a segment.
   That replaces the merge tree in `results`.
5. **`nest`** is rounds of the same, by parent and then by successor, and at last by rank. Long chains of rounds need runs dropped once their readers' are safe, and a checkpoint, or a loss repeats too much. Nothing is dropped before the query ends today.
6. Up to 640,000 groups still reach the coordinator before workers notice that there are many. The lists in tasks' inputs are about 100 MB at the limit of 2 billion groups, and buckets should then have more than 16 bits.
