# Builds after a new version

## The problem

[Two things](thirty-and-240-machines.md) followed a new version. On one host, the worst wait of set 6 was 7.6 and 14.6 s, where release 0.5.0 has 1.9.
On 30 machines, set 11 had no projections for 35 to 100 s, and a p99 of 723 ms meanwhile, against 267. **The first is fixed. The second is explained, and hardly shorter.**

## The long waits

We ran `bench busy-hour --sets 6 --seed 4471 --size 8GB` on eight cores, with a trace and the timing log. Once it had settled we appended `{}` to `certificates`, about 4 s into the minute.
That makes a new version at a known time, though one that is in the page cache. The worst wait was 16.8 s, of `join-former-issuers`. On each worker it had 1.3 s of CPU, was without its core for 4.2, and waited 5.5 for rows from workers that fared no better.

The cause was [our own rule](quick-builds.md#beside-queries), that a worker which builds doesn't pause for queries of over 0.3 s.

- We had reckoned that such a query keeps half of a core. But a worker of two threads ran two of a build's passes and two of merges or the ingest, none of them nice. Tasks lost their core for about twice their CPU time.
- A query's length is measured by the clock. So one that lost its core counted as long, and lost its right of way too.
- A load of a third on a third of the cores is a full one. Three such joins met, and each waited for the others.

The rule had been measured under two users who asked without a break, where nothing else ends the long queries. A busy hour leaves gaps.

**Wrong guesses:** the collector, the heap's lock, and a paused task that holds what a query needs. Thread dumps of a first hour, once a second, showed no task waiting on those in any number.

| Option | Verdict |
|---|---|
| Always give way, as an ingest does | Under a load that doesn't let up, a build took 68 s for 5.5, and that load is what it would end |
| Keep the rule, and make builds nice | The passes' threads [can't be](giving-way-to-queries.md#background-work). Reasoned only |
| One debt for short queries and one for long | Under an even mix neither fills, and the build never runs. Reasoned only |
| **Give way to all, and be owed half of the time** (`Holdup`) | Chosen. Below a load of a half, queries have the worker to themselves. Above it, the build gets every other 25 ms once it is 4 s behind |

### Figures

The same scenario with `--phases settled`, on a host of 32 vCPUs whose other cores were overloaded. A run has 248 queries, with the same arrivals. A cold run is the first after the nodes' start and warm-up.
In the warm ones the re-ingest saved one more version near the end. The pairs ran in the order: the rule, before, all.

| | Code | p50 ms | p90 | p99 | Worst | A query's time without its core, ms a worker | Re-ingest, MB/s | First projection, s |
|---|---|---|---|---|---|---|---|---|
| cold | before | 118 | 606 | 5,578 | **10,942** | 97 | 127 | 48 |
| | the new rule and order | 92 | 350 | 1,512 | 2,955 | 53 | 132 | 49 |
| | all below but the guesses' weight | 92 | 377 | 1,886 | **2,478** | 50 | 133 | 48 |
| warm | before | 103 | 292 | 2,058 | **3,378** | 49 | 164 | 38 |
| | the new rule and order | 83 | 297 | 1,127 | 2,207 | 34 | 150 | 42 |
| | all below but the guesses' weight | 79 | 260 | 968 | **1,831** | 31 | 169 | 38 |

So giving way cost the builds next to nothing: the queries' work has to be done either way. The last rows also have other changes of that hour, so they don't show what those below gain.
Beside two users who asked that join on the source without a break, the first projection took 35 s, and their waits rose from about 2.5 s to 3.2. That is one run, with no ingest, and none of the old code.

## Where the 100 s go on 30 machines

From the logs and samples of [that run](thirty-and-240-machines.md#the-answers), in s:

| For | Read, of 1,315 queries | Survey | Sorting | Merging | Writing | Sealing | Ready after |
|---|---|---|---|---|---|---|---|
| `join-knock-on-delays` | 25 | 9.3 | 10.7 | 2.9 | 10.6 | 1.8 | 35 |
| `most-flown-aircraft` and a join | 42 | 5.2 | 6.3 | 1.9 | 7.6 | 1.4 | 52 |
| `busiest-routes` | **86** | 9.3 | 11.0 | 2.7 | 8.1 | 2.0 | **76** |
| `largest-fleets` | 38 | 2.0 | 4.8 | 1.9 | 3.8 | 1.3 | 88 |
| `taxi-time-by-hour` | 31 | 1.5 | 4.6 | 1.8 | 4.8 | 0.9 | 100 |

**A wrong guess:** that workers were 68% idle then. That is the whole run's figure. During the builds they were about 23% idle, and 3 to 18% while writing. The first build began at once, later surveys ran beside other builds, and compiling took 2%.
So no schedule could save more than a quarter. The rest is CPU, whose profile is still flat: Zstandard has 13% of it, and tokenizing 26%.

Three things could still be had.

**The order.** Of the 53 queries that waited over 270 ms, 21 were `busiest-routes`, whose projection came third. The order went by one run of one query.
It now counts the uses too, as the budget does. That alone would have changed nothing here, since the first two had begun on a guess, and their cost on the source was taken for ten times that. It was 4.0 and 3.3 times, so it is now taken for four.
By that run's figures `busiest-routes` is then first or second, and ready after about 33 or 59 s. That is worked out, and not measured.

**Transfers didn't give way.** Queries that need no projection had a median of 81 ms before the new version, 100 to 120 beside the sorting, and 139 to 179 beside the writing.
A range is fetched by hundreds of reads, and calls and tunnels then took a quarter of each core. Each read now pauses for queries (`PausingShelf`), and the tokenizers are nice again. One host has no tunnels, so we couldn't measure the gain.

**Outdated builds went on.** When a second version came, three builds for the first ran for up to 43 s more, ahead of the new one's. Each then rested, and the dearest join's projection was ready over a minute after its version.
An automatic build now stops within 2 s of a new version. The long rest comes only after two outdated builds in a row.

| Rejected, by reasoning | |
|---|---|
| Build before the version is committed | It would leave no gap. But that ingest took 315 s and is already slower than the release's, so a limit of 1.25 times leaves time for one or two of the five. The catalog would also need builds of a version that may never exist |
| Keep the projections if the new text has the old one's digest | It would serve the benchmark, which sends the same text again, and no user |
| Begin the next build's sorting beside this one's writing | Writing leaves the least idle time, so the first projection would only be later |
| Ask a survey's questions together | Workers were idle for under 3 of the first survey's 9 s |

## What is left

- The gap needs builds that [sort stored columns as they are](quick-builds.md#what-is-left), or that begin on an ingest's chunks before its commit.
- A build's merges and an ingest's slices share one line. Beside an ingest at full speed on one host, merging took 9 to 15 s and writing 12 to 18, about five times as long as alone.
- A coordinator that has only resting builds lets its lease go, and another, which knows of no rest, begins them 10 s later. So rests are shorter than meant.
