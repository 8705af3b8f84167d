# What a shuffled key costs

Figures are from four vCPUs of an AMD EPYC VM (Zen 5) at a load of 30 to 120, where the same code ran up to three times as slowly as alone, and one run differed from the next twofold.
"In one process" is the engine with four workers and no network. Builds were loaded into one JVM and run in turn, and a ratio is the median of those of 9 to 80 pairs. Their answers were equal.
*Events* is 4 million in the shape of JSONBench's, with 976,000 users whose ids have 32 bytes.

## The problem

[The last attempt](keys-in-blocks.md) gained a fifth. On events, the better of DuckDB and ClickHouse took 0.47 of our time in the geometric mean, and about a third on every query with many keys.
The target was twice their speed. On [30 real machines](the-main-number-unseen.md) such queries were most of the busy hour's p99. **The target is still missed.**

A worker spent 370 ns a row on the distinct count of users, where DuckDB spent 160:

| Share | What |
|---|---|
| 32% | the tasks: spelling, hashing, numbering, and writing runs |
| 29% | merging, by the holder and by the partition |
| 18% | Netty and TLS, for 192 calls and 27 MB |
| 11 to 15% | the collector, which copied the runs, marked the heap and unloaded code |

**The roofline.** Alone, in Java on this machine, in ns for a key of 32 bytes: a hash 5, a copy 1.5 to 2.4, a comparison 2.6, and a probe 7.5 to 9. Spelling takes about 18. With the three numberings that a row meets, that adds up to about 70 a row.
On real machines of one core a byte sent costs 9 ns, and a call 0.3 ms. So a row of 28 bytes costs 250 ns to send, and **bytes and calls are the limit there, not the table.**

## Options

| Option | Verdict |
|---|---|
| One table for all of a worker's tasks | Not built. We reckoned 73 ns a row, with its misses in the cache, against 70 to 90. It sends no fewer rows than a holder's merge, and an attempt that loses would spoil the table |
| Find a top ten by bounds for each bucket, and send only those | Not built. An answer has the total of its rows, which is a distinct count |
| Take a hash of 128 bits for the key | Not built. It isn't exact |
| A table that holds rows as they arrive, and parses nothing | A prototype merged at 25 ns a row, where the table took 43, and later 31. Not worth a second table |
| Keys as columns of words, from the tile to the partition | Not built. We reckoned 40 ns, but only for ids of one length. **It is the one design that could reach twice DuckDB** |
| **Keep the table; cut the collector's work, the calls, the bytes and the coordinator's share** | Chosen |

## What each change gained

| Change | By itself |
|---|---|
| One loop over a block for each step, in place of objects and a callback for each row | Alone, in ns a row, scaled by a loop that didn't change: adding 33 to 27, hashing for the buckets 11 to 6, writing 37 to 26, merging 43 to 31. With the next three, in one process: 0.80 to 0.90 of the time for numbers and for pairs of keys, and **0.94 to 1.0 for one long key** |
| A holder's merged rows keep their buckets, and aren't hashed or sorted. Merges reuse tables | Not measured alone |
| No vector is allocated for a key that is copied | 0.4 to 0.5 of the allocation, and no time that we could tell |
| Few pairs of keys are numbered through an array, and a task's table is sized by the last one's | Not measured alone. Numbering pairs was 12% of J3 |
| Runs lie outside the heap, in slabs that are reused (`Slabs`) | With the vectors: the collector's share of a worker from 13.5% (distinct) and 5.6% (J2) to 1.3% (J2) |
| Partitions of 2 MB for 0.7, and twice that on 24 workers | A third and a sixth of the calls. In one process 1.5 MB took 0.87 and 1.01 of the time, and 3 MB 0.98 and 1.12 |
| A holder merges if that saves 29% of its rows, not half | By the costs above. Not measured |
| Rows are sent with zstd, and without buckets unless they are forwarded | See below |
| About 100,000 groups reach the coordinator, not 640,000 | On 30 machines it had spent 260 to 400 ms between two passes on 11 MB of them |
| A small table has as many partitions as its rows call for, not its distinct keys | On 240 machines it had ended in two tasks of 120 to 240 ms |
| Runs may take a quarter of the heap's size before they spill, not a sixteenth | Not measured |
| A grid is spelled whole if one string in 64 is chosen, and the bytes are compressed | On J4 that step went from 10% to 4% |
| Histograms are counted, coarsened and merged in loops of their own | The first pass of a median by 15 keys: 45 ms a GB to 33, in separate runs |

### Compressing rows

The old form left out the start that a row shared with the one before it. Real replies showed that this was seldom chosen, and never for the pairs that it was meant for. Bytes a row, and the ns to compress and restore one:

| Reply | As it is | The old form | zstd 1 | Without buckets | **And matches of 7, in 1,024 slots** | Level −2 |
|---|---|---|---|---|---|---|
| J2 | 59 | 59 | 19, 169 | 17, 181 | 17, 145 | 26, 109 |
| top ten users | 40 | 30 | 19, 94 | 16, 89 | 16, 74 | 25, 43 |
| `largest-servers` | 46 | 46 | 16, 163 | 14, 145 | 16, 112 | 18, 127 |
| `most-referenced` | 29 | 29 | 11, 98 | 9, 109 | 9, 81 | 15, 69 |
| `common-track-titles` | 23 | 23 | 13, 95 | 10, 104 | 12, 85 | 14, 90 |
| `one-time-posters` | 15 | 15 | 11, 50 | 8, 39 | 8, 36 | 8, 28 |
| `daily-users` | 21 | 10 | 7, 43 | 6, 45 | 6, 39 | 7, 33 |

It pays where a byte costs over 3 to 8 ns. **It is a trade.** With no network, a count by `reviews`' users takes about half as much CPU again. On loopback, with a switch turned between queries, the workers' ms without and with it
couldn't be told apart: J2 3,113, 2,583 and 2,743 against 2,216, 3,253 and 2,883; distinct 1,216, 1,383 and 1,563 against 1,390, 1,430 and 1,183. On a network that costs the processor little it would lose.

### All of it together

The better peer's wait ÷ ours, on 4 million events and four busy cores, in one run each. **They weren't run in turn, the generators differ, and the second had twice the load,** so only the direction can be trusted.
The second, at d10dd446, has that day's changes to paths too, but not yet those to joins. A run on a quiet machine hit our own time limit while the peers were loading: allow ten minutes for 8 million events.

| | J2 | J4 | J5 | distinct | top ten | median | All 14: least; mean |
|---|---|---|---|---|---|---|---|
| c9469320 | 0.31 | 0.36 | 0.35 | 0.41 | 0.33 | 0.36 | 0.17; 0.47 |
| [Now](performance-before-0.6.md#json-events) | 0.53 | 0.55 | 0.52 | 0.48 | 0.51 | 0.50 | 0.27; 0.61 |

Flat records of 2 GB, on the same cores with one seed, one run each: a5670f57 had 0.26 and 0.66, and d10dd446 has 0.33 and 0.77. The distinct count C4 waited 139 ms, and then 117. Most other waits there are a query's fixed cost.

Counts don't depend on the load. For 9 million distinct ids on 30 workers, 45 MB are sent where [177 were](one-shuffle.md#what-each-change-gained), and there is no hop. That takes 1,740 calls, where the hop took 870.
`bench keys --fault kill-worker`, on 3 million posts with heaps of 256 MB, was right in all 18 queries, but only one kill cost a task. The fault checker's runs are too small to lie in slabs.

## What failed

- **A hash in one vector** (a sum of products, the same at any width) took 2.5 ns alone, against 5.3. In the engine it was no faster, and first queries were several times slower, in separate runs, until it was compiled.
- **Transposing a grid in vectors** was past what the compiler inlines, so it allocated, and gained nothing.
- Copying keys with `System.arraycopy`, or as four longs, took 1.04 to 1.09 of the time.
- Tables of a third the size took 0.94 to 1.01, and touching slots first 0.97 to 1.0. We had blamed the cache again. It is instructions, in ten steps of under a tenth each.
- Emptier tables took 1.01 to 1.03.
- We suspected that the VM stops loads from passing stores. A loop in C showed that it doesn't.
- **Vectors that are loaded and stored were allocated, in fully compiled code.** The compiler's log shows that it learned their class only at a second try. Only a profile of allocations showed it: 60% of all bytes. A cast cures it (`ExactVectors`). Spelling strings had the same fault.

## What is left, in order

1. Columns that only the page shows are computed for all groups. Beside a count by 144,000 users, a distinct count in each costs twice as much, `min(xs:dateTime(..))` with zones 3 times, a median 4, the greatest string 5, and `$r[1]/x` 10.
   Ranking first, and computing those for the winners in a second pass, would cost about 1.3.
2. A distinct count or a median in each group makes a second table of the same first keys, and sends it too.
3. Keys as columns of words, for ids of one length.
4. `Traffic` counts bytes before they are compressed.
5. Sorted results still have their own merge tree.
