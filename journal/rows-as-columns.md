# The exchange's rows as columns

**Problem.** The exchange was [half to seven tenths](the-heaviest-groupings.md) of the heaviest groupings. A profile with native frames added what that one couldn't see: zstd and the collector were 9 to 33%, nearly all of it zstd.
Rows were compressed whole, with their lengths, counts and repeated first keys among the text. **These forms now take 0.6 to 0.9 of the CPU. The targets for the busy hour and beside the peers are still missed.**

**Method.** Four workers on one thread, with no network, on 1 GB a document and 4 million events (1.9 GB). Builds were loaded into one JVM and run in turn, and their answers were equal.
A ratio is the median of 4 to 8 pairs, with its range. The host's load was five times its cores, so a gain under a tenth can't be told from noise.

## Options

| Option | Verdict |
|---|---|
| One table for all of a worker's tasks | Not built. We reckoned 140 ms of probes that miss the cache, for the 150 that it would save on the events. An attempt that loses would spoil its sums |
| Columns on the wire, and rows in the runs | Not built. It leaves two formats, and a holder that doesn't merge would convert each row |
| Plain columns in the runs | Not built. A partition may want ten rows of a run, and would miss the cache once a column |
| Bounds on a top ten's counts, so that most text stays | Not built. An answer has its total of rows, which is an exact distinct count |
| A grouping taken from its distinct count's pairs | Not built, for lack of time. It should save a quarter of `largest-servers` |
| **Blocks of columns everywhere. In a run, the varying bits of a row's words share one record, and text lies apart** | Chosen |

A key with up to 64 values is a list in its run, so it is hashed once a slice and not once a row. On the wire each column is packed by itself: numbers by their varying bits, with the few large ones apart;
ids of one length likewise, eight bytes at a time; and only other text by zstd.

## What it gained

| Form | CPU ms before | Columns ÷ rows | MB sent, before and after |
|---|---|---|---|
| events, J2 | 1,218 | 0.66 (0.57 to 0.76) | 25.3, 26.8 |
| J5 | 168 | 0.78 (0.55 to 0.93) | 3.9, 4.0 |
| distinct users | 608 | 0.78 (0.66 to 0.97) | 17.3, 20.3 |
| `daily-users` | 425 | 0.61 (0.49 to 0.80) | 4.2, 2.9 |
| `newcomers-a-year` | 242 | 0.66 (0.50 to 0.76) | 3.6, 3.0 |
| `common-track-titles` | 1,480 | 0.72 (0.60 to 0.90) | 54.5, 46.3 |
| `most-referenced` | 727 | 0.77 (0.58 to 1.00) | 13.9, 14.2 |
| `reviewers` | 331 | 0.80 (0.57 to 1.07) | 10.0, 10.5 |
| `largest-servers` | 612 | 0.91 (0.74 to 1.01) | 6.0, 4.9 |

| Later change | By itself |
|---|---|
| An id's digits and letters are numbered (`IdDigits`). Varying bits alone take 6 a character, for hexadecimal too, which was worse than zstd where a byte costs 9 ns | Distinct users send 16.9 MB for 20.3, and ids of 59 bytes 94 for 112. CPU 0.89 (0.72 to 1.08) and 1.00 |
| A task's table hashes with the exchange's seed, so a long key isn't hashed again for its bucket | That step, 3 to 4% of a profile, is gone. Timings couldn't tell: 0.94, 1.00 and 1.12 |
| Forwarded buckets are sent as steps. Text isn't compressed on loopback | Not measured alone. zstd was 8 to 28% of the forms that still use it |

## What failed

- **Tags in a table's slots,** so that a probe needn't load the other key's word. Alone, in ns a key: 6.9 for 6.7 on 16,000 keys, and 11.0 for 12.1 on 131,000. Nothing showed in the engine.
- **More effort in zstd.** With 16 times the slots, `distinct-names` sent a tenth less for 1.17 of the CPU. With matches of 5 too, a sixth less for 1.35. At 9 ns a byte neither pays. With a sixteenth of the slots it was no faster.
- **A holder that merges to save 13% of its rows,** and not 29%. On 16 workers two forms of five sent 11% less, for 1.13 and 1.18 of the CPU.
- We expected writing and parsing rows to be most of the exchange. They were under a fifth of these forms, and compressing them cost as much.

## What is left

A distinct count of events takes about 100 ns a row at best on this host, where the roofline is 70. Hashing, probing and comparing are over two fifths, since a key is numbered by its task, its holder and its partition.
With real processes on loopback, gRPC and TLS are another 15% of a worker.

**On 30 machines, before this change, a round took several times as long as we can explain:** 520 ms for 90 partitions of 4 MB, where their bytes, calls and merging should take about 100.
We suspect that 29 replies at once overflow a queue, and that TCP then waits. That wasn't measured.
