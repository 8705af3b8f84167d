# Asking as soon as the cluster is up

**The problem.** On flat records we waited [1.3 times as long as release a5670f57](against-the-release.md), and a look-up cost 1.8 times its task time. That benchmark starts a cluster, ingests and asks at once, as a user does.

## Watching it over time

Nine nodes on 5 vCPUs of a busy VM, 4 GB of `comments`, C1 to C6 in a loop from the end of the ingest, with each thread's CPU time from `/proc`. One run each; geometric means of the median waits, in ms. This loop checked no answers.

| Seconds after the ingest | to 3 | 8 | 19 | 34 | 54 | 74 | 94 |
|---|---|---|---|---|---|---|---|
| the release | 448 | 95 | 53 | 30 | 23 | 21 | 21 |
| e50a172d | 397 | 106 | 70 | 51 | 27 | 25 | 23 |
| its workers that were still warming up | 4 | 4 | 4 | 4 | 0 | 0 | 0 |

So there was a passing gap of up to 1.7 times, and a lasting one of 1.1. The ingest had starved the warm-up, which the release gave up after 60 s and we carried on with for 150, beside the queries.

| Cause | How we knew | Change |
|---|---|---|
| Samples competed with real queries, for the cores and the compiler's queue | the table | A warm-up goes on only in `Lulls`. A coordinator learns of them from the heartbeats of its own host's workers |
| A search unpacked each huge value up to three times: for traces of the word, for the word, and to join it | C5 took 214 to 241 task ms against 134 to 165, half of it in zstd | Such a column is only joined |
| A look-up asked `mincore` about each page of a filter that it hadn't read in 30 s, and a new literal reads new pages | reading the code; under 2% in the profile of first queries | It asks for 64 pages at once |
| The first warm worker got every task that it had a copy for | reading the code. In these runs all four ended within 3 s | Those that started with it count as warm too, if no other is |

The four were timed only together, so we can't say what each gains. G1's young flags were a suspect, but the collectors had about 1% of the workers' CPU in both builds.
The look-up of set 5 was not timed again. One `mincore` for each task remains, which is 6 to 10% of a look-up's task time.

## Against the release

`bench/peers.sh --records 4GB --runs 11`, seeds 911700 to 911702, each on its own 8 vCPUs of a quiet VM with 32: three of the release at once, and then three of e7eb8657. The release's waited 42 s for the host's CPUs, and ours 9.
A first try at 8 GB ran out of its 310 s, with ours a stage behind the release's. The build before the changes was not run at 4 GB.

| Wait, ms | The release | Now | DuckDB |
|---|---|---|---|
| C1 | 18.9, 17.4, 17.6 | 18.6, 15.8, 18.1 | 8.4, 8.62, 9.96 |
| C2 | 21.4, 21.2, 22.2 | 21.3, 19.8, 24.9 | 51.2, 54.1, 57.5 |
| C3 | 23.9, 21.5, 21.6 | 24.3, 24.2, 26.2 | 19.2, 17.4, 20 |
| C4 | 88.4, 83.5, 97.9 | 81.3, 88.2, 83.4 | 92.5, 87.5, 79.1 |
| C5 | 31.3, 36.3, 33.7 | 36.5, 36.4, 34.8 | 131, 135, 124 |
| C6 | 9.64, 12.6, 11.8 | 12.7, 14.6, 16.2 | 7.19, 6.98, 6.77 |
| E1 | 17.5, 12.2, 15.8 | 16.2, 16.1, 16.9 | 8.43, 7.11, 7.93 |
| E2 | 24.5, 18.5, 22.1 | 22.1, 22.6, 25.2 | 54.9, 43.3, 56.6 |
| E3 | 9.87, 10.3, 11.6 | 9.49, 9.31, 9.29 | 4.98, 3.66, 5.9 |
| E4 | 37.4, 36.9, 39.8 | 41.6, 36.6, 40.7 | 138, 98.2, 113 |
| E5 | 21.2, 18, 18.8 | 20.3, 18.1, 18.2 | 7.68, 4.76, 6.72 |

Now ÷ the release, in the geometric mean, is 1.02, 1.05, 1.05. **We wanted to be below it, and missed that.** C6 is still a quarter slower.

JSON events were not timed again. With `--events 4000000 --chdb`, six runs were still at the peers' stage after 300 s, and a seventh on a busy VM after a quarter of an hour. That one sat idle inside chDB 26.5.3, in a statement that loads a table. ClickHouse 26.7 had worked before.

## What is left: the compilers

Nine JVMs spend over 400 CPU seconds on starting and warming up, more than half of it in the five catalog nodes. Real queries then keep two to three cores compiling for half a minute, and each of a query's some 30 hand-overs may wait behind that.
We switched the optimizing compilers' policy every six queries within one run, on restarted nodes:

| Wait, ms | C1 | C3 | C4 | C6 |
|---|---|---|---|---|
| as they are | 36 | 52 | 196 | 37 |
| with slices of 10 ms, so that others may preempt them | 31 | 55 | 231 | 38 |
| under `SCHED_IDLE` | 29 | 44 | 153 | 28 |

`SCHED_IDLE` gains a fifth. We left it [again](a-shorter-path.md#in-the-busy-hour): a starved compiler can hold up a safepoint, and a voter that pauses loses its office. That risk is reasoned, not measured.

A new form is slow on a warm worker too. So we tried flags, in one JVM on one core: 40 rounds of the samples, and then set 6 without joins at 200 MB. One run each, side by side and beside tests; geometric mean of the asking thread's CPU ms.

| | First asking | Second | Tenth | Fortieth | Compilers, s |
|---|---|---|---|---|---|
| as it is | 81 | 38 | 24 | 19 | 37 |
| no speculative traps (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | 69 | 43 | 29 | 23 | 32 |
| the coordinators' early thresholds | 84 | 29 | 24 | 20 | 43 |
| both | 78 | 33 | 28 | 24 | 43 |

We had expected kernels that are never deoptimized to halve the first asking. It gained 15% and cost 20% for good. Neither was adopted.

## What is left: light queries

Once all is compiled, C6 waits 10 ms: 5.5 outside its superstep, and 4 in one whose tasks fill the threads for 1.2. DuckDB needs 7 in all. The leader's profile is flat: 37% is in the kernel, mostly for waking threads, and no method of ours has 2%.

| Form | Largest shares of its task time |
|---|---|
| C1, C3 | copying from the mapping 23 to 26%, opening tiles and choosing their view 16 to 22% |
| E1, E5 | opening tiles and choosing their paths 36 to 38%, copying 10 to 17% |
| events' J1 | opening tiles 18%, counting codes 14% |
| set 6, a search of names in arrays | LZ4 40%: a packed list has no gram filter |
| set 6, four other slow scans | no method above 11%. After some seconds of asking they cost 0.3 to 0.7 of what `bench analysts --runs 3` had shown |

None of these was made faster.
