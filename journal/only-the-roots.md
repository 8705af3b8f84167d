# Flat records: where the wait goes, and a view of only the roots

All on 8 GB each of `comments` and `entities`, on 8 vCPUs of a 32-vCPU VM (AMD EPYC, family 26, AVX-512) whose other 24 were overloaded: its load average was 100 to 200.
The same task took 1 to 1.6 times as long from minute to minute. So gains are from two builds in one process, which took turns on one thread and compared their answers.

## The problem

DuckDB was twice as fast on E1, E3 and E5, [in one run](second-engine-figures.md#against-duckdb). All three are on `entities`, whose records have subtrees. We suspected the fixed costs of a tile and a chunk, and the checksums.

**Checksums were a wrong guess:** 3 to 5% of a cheap filter. The copy that waits for memory is 30%. And E1 took twice as long as C1 on as many records, for three reasons that the profile showed:

1. **Masks were ten times too long.** A tile has 50,000 rows, of which 5,300 are records. Reading the roots' mask, spreading a column's answers over it and combining masks were 48% of E1. [We had put that at a quarter](what-a-tile-costs.md#what-wasnt-built).
2. **No chunk was flat.** A slice's last records were encoded together with the hole that stood for its earlier tiles, and so became their parent. Each task then summarized that tile, relayed boundaries, and read its labels. We found it only because one tile in eight refused the new view.
3. **E5 took two passes.** Its field is in one record of 1,000, and 12,000 keys filled the census first. The plan had to assume that it might have children.

## What each change gained

| Change | Gain |
|---|---|
| A view of only the roots (`RootsView`), on chunks as they were | task time ÷ 1.38 on E1, 1.48 on E2 and 1.12 on E5; C1 and E3 the same. E1 reads 44 MB for 66 |
| The last records go beside the other tiles | the view then gives 1.61, 1.53 and 1.23, and E1 reads 34 MB. What it gains without the view wasn't measured |
| 128 more places in the census for fields | E5 has 2 supersteps for 4, visits 4,068 tiles for 8,136, and has 4 steps in its plan for 20 |
| Leaping over parentheses between two marks | E4 ÷ 1.05 |
| Warming up on mapped chunks, and on records with subtrees | the first 410 queries hit 82 of the JIT's traps on a worker, for 145. It compiled as much all the same, and we saw no gain in the waits: on this host the warm-up ran out of time, after 7 rounds against 14 |

The second and third apply to new ingests only.

### The view

Nothing is stored for it. A column that only roots have is already packed with a place for each value, so where its set *is* the roots, the view reads neither that set nor the roots.

| Choice | Instead of | Why |
|---|---|---|
| Decide on the whole tile, and then narrow it | deciding on the view | some operators rule themselves out by evaluating, which on the view would hide the very rows that forbid it. And a skipped tile pays nothing |
| Decide tile by tile, from what the synopsis rules out | a rule in the planner | one odd record would cost the whole document its view. Deciding costs 8% of E1 |
| An operator that looks inside refuses, unless it says that its input keeps to the roots | listing those that can't | a new operator is then slow at worst |
| A column with values below the roots keeps the whole tile | moving its values | that costs a step a value, more than the long masks. The view can do it all the same, so no answer rests on that check |

Random paths seldom allow the view, so `TopRecordsTest` asks for it on purpose: 6,000 cases took it 26,627 times.

### The census

A name that is first listed after others were dropped used to count as incomplete, since it might have been among them. More room alone would thus have done nothing. A slice now remembers the hashes of what it dropped.
A field that some full chunk lacks altogether is still incomplete. Carrying those hashes in the manifest would cure that, for a new version of it and 15 KB in each chunk's report. It wasn't built.

## What is left

Medians of 150 queries on warm nodes, in ms, with the 8 cores otherwise idle. The floor of the reads is [0.55 µs each and 0.16 ns a byte](what-a-tile-costs.md#the-roofline), on 8 cores.

| | Wait | Outside the superstep | Tasks ÷ 8 | The rest of the superstep | Reads a tile | Their floor | µs a tile, with 8 threads |
|---|---|---|---|---|---|---|---|
| a query with no tasks | 4.0 | 4.0 | | | | | |
| E3 | 6.8 | 4.0 | 1.1 | 1.7 | 2 | 0.6 | 2.2 |
| C6 | 7.1 | 4.1 | 1.2 | 1.8 | 3 | 0.7 | 3.2 |
| C1 | 11.0 | 4.8 | 3.1 | 3.1 | 3 | 1.3 | 8.1 |
| E1 | 11.8 | 4.3 | 4.0 | 3.5 | 3 | 1.5 | 8.0 |
| E5 | 15.4 | 4.6 | 6.3 | 4.5 | 6 | 2.2 | 12.4 |

- **E3 can't be won by tasks.** DuckDB takes 4.2 to 5.9 ms. With free tasks we would take 5.7: HTTP, [the catalog's write](a-shorter-path.md#what-is-left), and a call to each worker with 127 tasks.
- **A skipped tile costs 1.3 µs on one thread,** against the aim of 1. Its header and one column's entry are two misses.
- **The rest of a superstep is one late worker.** The kernel's record of switches shows four workers with two threads each on eight cores. When a compiler's or a network's thread has a core as they wake, two of them share one for
  milliseconds while others fall idle, and that worker takes up to twice as long. [Backups](the-last-worker.md#backups) start at the next tick, up to 2 ms later, and gained little in the few queries that we traced. DuckDB's threads share one queue. Cores that are pinned on an overloaded host may make this worse.

| Share of a task, % | Copying | Checksums | Deciding what to skip, and the view | All else |
|---|---|---|---|---|
| E1 | 30 | 4 | 23 | 43, of which comparing is 4 and no method is above that |
| E5 | 26 | 3 | 17 | 54, of which grouping is 13 |

C4 merges its keys through the exchange. A worker spends 19% on spelling them, 15% on each chunk's table, 15% on writing runs, 22% on merging those and 9% on the network.

## What failed

| Tried | Result |
|---|---|
| Chunks in huge pages of the page cache (2 GB of 2.9 were mapped so) | C1 20.5 and 18.9 ms against 22.5 and 17.0, and C2, C3 and C6 as mixed. We suppose that the VM's own pages are small |
| A load from every 64, 256, 1,024 or 4,096 bytes before a copy | 0.99 to 1.15 times the time, on seven forms. That is the second time that it failed |

Not built: a flag that a rare field is only on roots, with a view of just its records, would spare E5 two reads of its six, or about 2 ms. Bounds for each chunk in the manifest would spare E3 at most the 1.1 ms of its tasks.

## Against DuckDB

Spinecut's and DuckDB's wait in ms, from `bench/peers.sh --records 8GB --runs 11` on a new cluster each time. **Both targets are still missed.** The manual has the medians of the last three columns, which began once the nodes had warmed up.

| Build, seed | a3cf66a1, 5101 | the first three changes, 5101 | 1e1199bd, 61873 | 527a8331, 61874 | 31fa9595, 61875 |
|---|---|---|---|---|---|
| C1 | 12.9, 20.1 | 13.4, 12.7 | 14.3, 16.2 | 12.7, 14.8 | 13.1, 13.6 |
| C2 | 15.7, 111 | 14.4, 98.0 | 19.0, 83.1 | 17.7, 85.5 | 16.0, 92.5 |
| C3 | 19.0, 51.3 | 18.3, 32.0 | 21.6, 31.1 | 19.5, 35.4 | 22.8, 34.9 |
| C4 | 95.7, 150 | 84.3, 117 | 101, 116 | 90.5, 134 | 103, 127 |
| C5 | 38.0, 270 | 32.0, 254 | 39.4, 199 | 38.8, 241 | 42.1, 274 |
| C6 | 9.52, 16.0 | 9.04, 12.3 | 10.2, 9.71 | 10.9, 14.7 | 11.3, 13.6 |
| E1 | 33.0, 11.1 | 31.1, 11.6 | 11.5, 12.1 | 14.4, 12.6 | 17.1, 14.5 |
| E2 | 48.7, 86.9 | 38.3, 85.5 | 19.9, 84.8 | 21.5, 80.6 | 21.5, 86.8 |
| E3 | 16.6, 4.98 | 22.4, 5.65 | 9.09, 5.86 | 10.7, 5.82 | 13.2, 5.28 |
| E4 | 90.9, 218 | 94.5, 220 | 42.5, 209 | 47.5, 226 | 56.4, 244 |
| E5 | 52.1, 12.9 | 49.0, 12.4 | 19.7, 11.9 | 23.2, 13.8 | 27.6, 14.8 |
| Least ratio; geometric mean | 0.25; 1.45 | 0.25; 1.32 | 0.61; 1.70 | 0.54; 1.80 | 0.40; 1.67 |

The first two runs began at once, and shared their cores with tests, so they are no baseline. Nor is the earlier 0.48 and 1.46, from a quiet VM of another family: DuckDB too was slower here on the short queries.
So these runs don't show how much of the difference is the code's. Only the gains in task time above do.

A busy host costs a short wait much: a query with no tasks took 4.0 to 6.0 ms as the load varied. The waits under [what is left](#what-is-left), from a calmer minute and a client that had run longer, are well below these.
The comparison should be run again on a quiet machine.
