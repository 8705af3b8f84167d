# A coordinator's time for each chunk

**Problem.** A 4 TB document has 59,605 chunks. One coordinator spent 2 to 3 µs on each in every pass, and couldn't
keep up with 20 queries a second on [40 such documents](first-engine-scaling.md#simulated-a-coordinator-at-full-size).

**The profile** was flat by method and had one cause. Results arrive worker by worker, and so in an order that jumps all over
arrays that are kept by chunk. Each visit missed the processor's cache, and the objects kept for each chunk lived long enough
to be copied by the collector. The driver had 34% of the samples, the scheduler 30% and the collector 16%.
Another 7.5% was a `BitSet` of unfinished tasks, which looks for its new end after each `clear`, and so took quadratic time.

`bench full-size --workers 500` on one 8-core VM, with a profiler attached. The CPU includes the simulated workers' and the compiler's.

| Step | Q1 alone, ms (driver) | Q6 alone | p50 and p99 at 20 a second | CPU ms a query |
|---|---|---|---|---|
| as found | 172 (79) | 356 (168) | 5,380 and 11,582 | 566 |
| 1. in the order of memory, two runs | 136 (45), 122 (43) | 328 (154), 270 (122) | 3,819 and 8,762; 4,370 and 9,970 | 395, 418 |
| 2. bundles, two rounds of one run | 98 (40) | 238 (140) | 189 and 815; 137 and 493 | 166, 143 |

The last row also had its heap set to its full size from the start, and rounds of 6 s in place of 8.

1. **Visit memory in order.** Small outputs wait as bytes in one array, and are read in the skeleton's order once the last has come.
   Guessed outcomes are columns, with no array for each piece. On our own two cores this nearly halved the CPU, from 200 ms a query to 111,
   and we thought that the work was done. On the VM it still fell behind. There, the collector had 21% of the samples, and work under the
   scheduler's one lock about as much.
2. **Fewer slots.** From 12,000 chunks on, those with the same holders share a slot, up to nine at 4 TB. The scheduler's work,
   its lock and its long-lived objects then stop growing with the document.

## Where to bundle

| Option | Verdict |
|---|---|
| Larger chunks | A chunk's source has to fit a small worker's heap at ingest, and stored documents would gain nothing |
| A bundle as one task on a worker's thread | At full size a thread has only 7 or 8 chunks. One bundle each would leave nothing to balance |
| A bundle in the protocol, which the worker splits | The same gain as below, less a few short-lived objects, for a second form of request |
| **A bundle known only to the coordinator** | Chosen. The wire and the workers are unchanged. A call's `Replies` gathers a bundle's results, outside the lock |
| Combining summaries on workers | A worker's chunks aren't neighbours in the skeleton, so they don't compose. Only partial results merge, which [came later](merging-on-workers.md) |

A slot is still filled once, by one worker's attempt, so nothing is counted twice. The price is that a bundle is retried whole:
three bad copies of different chunks in one bundle, one on each holder, fail a query until one is repaired. Any two faults leave a sound holder.

## What didn't help

- **Making each call's slots afresh, side by side.** `Scheduler.received` fell from 19% to 11% of the samples, but the CPU stayed at 110 ms. Bundles replaced it.
- **Huge pages.** With bundles, the p50 at 20 a second was 125 and 214 ms with them, and 189 and 137 without.

At 40 a second the coordinator still falls behind, with a p50 of 4.3 s. Collections are then its largest cost after the compiler,
followed by reading outputs and solving the skeleton, which are still on one thread for each query.

## No object for a task

On the second engine the same command took 189 CPU ms a query at 20 a second, with a p99 of 2.1 s, on a quiet VM of 8 cores. This round had 4 cores of a host with a load of 80 to 200 on 32, and a quarter of
the time stolen when we looked. Single runs there differ by 20%, so builds were run in turn, and the steps' own gains are shares of a profile.

**The floor.** The mean document has 37,000 chunks, and a query 1.2 passes over all of them. Results come by worker and are needed by chunk, so a chunk costs about two misses of the cache in each pass, and some
150 ns to read and solve. At a guessed 100 ns a miss that is 15 ms a query. A real coordinator adds 600 calls, at perhaps half of the 81 µs that both ends take: 24 ms, which this benchmark leaves out.

**The profile** was flat again, with most samples on allocations and first touches. A query allocated about 120 MB.

| Cost | Share before | Change | Share after, of a smaller whole |
|---|---|---|---|
| Reading outputs | 25% | one reader for all; no object for what a task read; a walk's empty summary is one byte. An error check's was a list of bit sets for each piece, and 8.5% by itself | 14% |
| Bundling, and building requests | 16% | a version's first pass is bundled and encoded once, until a copy moves. Other passes write bytes, with no message for a task | 12% |
| Taking results in | 17% | small outputs come in columns | 21%, nearly half of it under the scheduler's lock |
| Solving | 12% | a scan that looks one way makes one sweep and one array; guesses keep no boundaries; worlds share equal columns | 7% |
| Writing inputs | 5% | one buffer for 2,048 chunks; numbers without `BigInteger` | 6% |
| The simulated workers | 5% | | 15%: their own misses of the cache, which a real coordinator doesn't have |

| `full-size --workers 500 --seed 1` | p50 ms | p99 ms | CPU ms a query |
|---|---|---|---|
| 4 a second, before | 111, 108 | 563, 539 | 167, 155 |
| after | 94, 86 | 321, 298 | 160, 140 |
| 20 a second, before | 2,358, 2,694 | 7,955, 7,764 | 228, 216 |
| after | 220, 195 | 1,283, 815 | 115, 108 |
| with a node's flags for the heap and the compiler, two rounds, before | 3,289, 520 | 8,009, 3,303 | 207, 169 |
| after | 217, 135 | 941, 1,315 | 112, 102 |

The old build fell behind at 20 a second, which itself costs CPU, so the halving flatters the change. At 10 a second, with a profiler and still warming, it was 129 against 109. The rounds at 4 a second come first, and pay for the compiler and for
bundling 40 versions. The best run, with huge pages and compact headers at a quieter moment, had 74 ms and a p99 of 418. At 4 a second more bundles were hedged than before, 300 against 20 of some 500,000, and we don't know why.

| `bench calls --workers 64`, one run each | Median ms before | After | CPU µs a call before | After |
|---|---|---|---|---|
| 1 task a call | 2.7 | 1.7 | 121 | 81 |
| 70, as at 1 GB a core | 6.4 | 3.6 | 286 | 162 |
| 1,024 | 27.8 | 18.5 | 1,328 | 842 |

The first row has little to gain, so its third is mostly the host's noise, and the other rows may owe as much to it.

**The 20 to 30 ms that a pass over 64 machines adds are not the coordinator's.** A whole pass of 4,480 empty tasks takes 4 to 6 ms here, with the workers' part on the same four cores. The rest is the network and
[the last worker](the-last-worker.md). So these changes can take at most 3 ms from it, and the two rows that it makes us miss weren't run again.

| Option | Verdict |
|---|---|
| A new field for encoded tasks | a worker of another build would see an empty call. They go as a second value of the request's field instead, which every protobuf reader merges |
| Decode results by hand from the wire | workers unchanged, but a parser of our own. Columns need none, and a flag in the request asks for them |
| One bundle for each group, 4,000 in place of about 8,000 | slots' misses are now a fifth of the profile. But a worker would have 8 bundles, and one more is 12% of its time. Not built |
| Keep a first pass's assignment too | it follows the workers' speeds, which change with every query. Not built |

What a version keeps is about 50 bytes a chunk by our count, for as long as its manifest is cached. The query is still seven times its floor, in misses on slots and summaries that no single change removes.
