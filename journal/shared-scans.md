# Shared scans

## The problem

Two queries that run on one chunk each open every tile, copy and check its sections, and derive its `Shape`. If they visited
the tile together, that would be done once. It pays only if that work is a large part of a query, and if queries do meet.

## What was built

`./spinecut bench designs shared-scans --core-megabytes 1000,250,100`

`SharedScan` runs the real engine with a task for each tile. It opens a tile once and runs every query's task on it, so they
share its checked sections, its parsed columns and the processor's cache. Both sides of the comparison run that way, which
cost 1.03 times the usual task for each chunk. Sharing the `Shape` too needs a change inside the engine. That was measured
with a throwaway patch that keeps the last tile's depths, parents and spine, and the command doesn't include it.

The load is the busy hour's own: its nine documents, all eleven classes, a calm minute at 4 queries a second, and then the
minute with the burst. Every query really runs and is checked. **The clock is simulated**: one core serves queries in order,
the largest document is 125 MB, and CPU time is scaled to the share that a core would hold. The oldest waiting query takes
along up to 15 others that wait for its document. The two sides alternate on one thread of a busy 32-core AMD EPYC VM.

## Results

Each pair is separate → shared. "Met" is the share of queries that, without sharing, found another on their document.

| MB a core | Period | Met | Queries a scan | CPU ms a query | Median wait | p99 wait |
|---|---|---|---|---|---|---|
| **The opened tile** | | | | | | |
| 100 | calm | 3% | 1.00 | 31 → 30 | 20 → 19 ms | 182 → 163 ms |
| 100 | burst | 26% | 1.18 | 29 → 29 | 58 → 59 ms | 394 → 579 ms |
| 250 | calm | 12% | 1.04 | 83 → 81 | 97 → 86 ms | 521 → 549 ms |
| 250 | burst | 97% | 9.1 | 80 → 77 | 12 → 10 s | 27 → 27 s |
| 1,000 | calm | 86% | 3.6 | 304 → 294 | 5.5 → 4.7 s | 23 → 37 s |
| 1,000 | burst | 100% | 14.8 | 294 → 281 | 122 → 108 s | 200 → 195 s |
| **And its `Shape`** | | | | | | |
| 250 | calm | 12% | 1.04 | 82 → 79 | 98 → 93 ms | 456 → 454 ms |
| 250 | burst | 97% | 7.2 | 76 → 65 | 11 → 6.4 s | 24 → 20 s |
| 1,000 | calm | 76% | 2.2 | 289 → 257 | 4.1 → 2.2 s | 19 → 28 s |
| 1,000 | burst | 100% | 14.5 | 282 → 238 | 112 → 91 s | 187 → 155 s |
| **The same, another seed** | | | | | | |
| 100 | calm | 4% | 1.01 | 33 → 32 | 26 → 25 ms | 221 → 197 ms |
| 100 | burst | 30% | 1.16 | 32 → 30 | 76 → 65 ms | 677 → 455 ms |
| 250 | calm | 7% | 1.02 | 76 → 74 | 85 → 80 ms | 737 → 692 ms |
| 250 | burst | 97% | 7.4 | 76 → 65 | 14 → 8.5 s | 27 → 20 s |

Rows with one query a scan differ by up to 5% in CPU, which is the noise, and a p99 rests on three to nine queries.

- **There is little to share.** With 15 queries a scan, the opened tile saves 5% and the `Shape` brings that to 16%. The
  rest is each query's own work.
- **Queries meet only when the wait is already lost.** Wherever the p99 is under a second, a scan has at most 1.2 queries.
- **The tail moves both ways.** Under overload, sharing everything took a fifth or so off the burst's p99 and added half to
  the calm minute's at 1 GB a core: a cheap query moves at the pace of its company, and others wait for the whole batch.
- Sharing doesn't cure overload. On this host the mix costs about 300 ms a query at 1 GB a core, so 4 queries a second
  already exceed the core, and the burst does so from about 140 MB a core.

## Decision

Scans aren't shared. A task stays a pure function of one query and one chunk, which can be hedged or cancelled alone, and
the effort goes to the kernels, whose gains every query gets.

Not measured: a cluster; the workers' real queue, which lets short calls go first; joining a scan that is under way; sharing
decompressed text beyond what a tile keeps, or equal subexpressions; and data that isn't in memory. Sharing should be worth
more when chunks come from disk. These runs predate the plain loop for sums in [generated-code.md](generated-code.md).
