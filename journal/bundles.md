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
