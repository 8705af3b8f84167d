# The busy hour on 30 machines and on 240

## The questions

[The last runs](where-the-time-goes-with-cheap-builds.md) had three causes of their tail: keyed forms that no projection served, builds that took minutes, and dear scans. Each has been worked on, with sets 1 to 7, 9 and 10.

1. What is the p99 on set 11, which nobody has profiled, on 30 machines?
2. At the same 1 GB a core, is it within 1.5 times that on 240? One host can't say: its workers share their cores, and a call costs it a tenth of what it does between machines.

Working out the expected answers for 240 GB takes about 25 core-hours, so that is done beforehand, on machines of its own.

Before those, a shorter run on the seen set 10 asks whether builds are as quick between machines as on one host, and whether tasks are still hedged without cause.

## The answers

**On 30 machines, the unseen set's settled p99 is 273 ms, and 483 ms in a run that a new version fell into.** Release 0.5.0 had 1.5 to 1.7 s beside it. Every answer was right, and none was refused.

**On 240 it is 505 ms, or 1.85 times that on 30,** where 1.5 is wanted. In the first hour it is 7.5 s, or 8.6 times.

The command is `bench busy-hour --sets 11 --seed 5113 --size 30GB --seconds 300`, with the defaults and the timing log on. The build is b113f367, before anybody had timed a question of set 11.
Workers had one core and 4 GB, and the five coordinators 8 cores. All workers were AMD of family 25, 2 ms apart through tunnels that use their cores. The release ran at the same time, on 36 machines of its own.

| Build | Phase | Queries | Read a projection | New version saved | Task ms a GB | p50 ms | p90 | p99 | Worst |
|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | first run | 1,265 | | at the end | 76 | 137 | 445 | 1,712 | 3,231 |
| | second | 1,265 | | at the end | 73 | 119 | 372 | 1,453 | 2,803 |
| | third | 1,265 | | at the end | 70 | 113 | 370 | 1,604 | 2,791 |
| b113f367 | first hour | 1,265 | 168 | no | 55 | 148 | 385 | **864** | 1,869 |
| | settled | 1,207 | 369 | no | 28 | 97 | 171 | **273** | 677 |
| | settled, for 420 s | 1,720 | 489 | at about 315 s | 32 | 93 | 186 | **483** | 2,120 |
| | its first 313 s | 1,315 | | | | 86 | | 267 | |
| | the rest | 405 | | | | 128 | | 723 | |

- **Set 11 is an easy set.** The release had 9.3 s on sets 6 and 7, and we expected as much here. So 273 ms doesn't compare with set 10's 5.7 s. The gain on one workload is 3 to 6 times.
- **A new version still sets the p99.** The first query to read a projection of it came 48 s after the first that couldn't, and the last form's after 101 s.
- The two guesses for `flights` took 174 s each, counting their wait, and 5.2 GB. The first hour's clock began after them. They served its dearest join and one grouping from the start.
- The ingest beside the queries is slower than the release's: 93 to 100 MB/s against 101 to 109.

### Where a settled wait goes

The limit's p50 is 6.2 ms, and tasks spread evenly would give 25. Workers were 68% idle, and ran tasks for 8% of the time.

| Queries | Wait, ms | The longest pass: half of the workers done; the last | Other passes and merging | Planning, pin and combining | Recording and HTTP |
|---|---|---|---|---|---|
| typical | 97 | 29; 61 | 6 | 9 | 20 |
| the slowest 1% | 366 | 47; 136 | 76 | 43 | **108** |

So the tail has moved out of the tasks. Measured at the coordinator, the p99 is 228 ms. What the client waits beyond that has a median of 18 ms, a p99 of 88 and a worst of 475, at scattered times.
We haven't found whether that is the catalog, the coordinators that also relay the ingest, or the client, whose four cores also generate it. The last worker was last because it lost its core (47%) or was in line (32%).

### On 240

The same build and command with `--size 240GB`, once. Five more machines of 8 cores helped to load it, in 6 minutes. The workers were of family 25 too. No new version was saved, since that takes over half an hour.

| Phase | Read a projection | Task ms a GB | p50 ms | p90 | p99 | Worst | Hedged |
|---|---|---|---|---|---|---|---|
| first hour | 58 of 1,265 | 126 | 371 | 1,703 | **7,452** | 18,650 | 166,635 |
| settled | 393 of 1,207 | 31 | 157 | 307 | **505** | 928 | 51,007 |

- **With projections, task time stays flat:** 31 ms a GB against 28. Without them it doesn't: `join-picks-at-stations-near-quarries` cost 6,826 on the source, 220 on 30 workers of the release, and 64 on its projection.
- **A pass adds 76 ms, and on 30 it adds 33,** where 30 is wanted. That is the median of its time less its task time ÷ workers, under load, for passes on a third of the workers or more. So forms of three passes or more set the p99.
- The client's and the coordinator's own time hardly grew: 21 and 12 ms at the median, against 18 and 9.
- The first hour's builds took about twice as long as on 30, and 14 were still pending at its end. The cluster settled seven minutes later.
- We cut the logs too short for `bench/traces.py table`, so this run has no split of its passes.

All of these runs, with their preparation, took 326 core-hours. Since 240 missed its target, we didn't go to 500.

### Set 10, on the way

One run of 180 s a phase, on 88a8f102, before most of the work on groups and scans. Workers were of family 26.

| Phase | Read a projection | Task ms a GB | p50 ms | p99 | Hedged |
|---|---|---|---|---|---|
| first hour | 0 of 742 | 244 | 636 | **29,170** | 41,199 |
| settled | 231 of 748 | 108 | 109 | **4,342** | 12,056 |

- One host had hidden two things. The guess for `insurance-claims` was refused for its length, and a column that is a list was copied whole: one projection had 3.8 GB, and its first pass took 22 CPU s on a worker. Both have been worked on since, [the second with little gain for JSON](pruned-columns.md).
- `join-readmissions` read a projection and still cost 1,141 task ms a GB, [as it does now](joins-under-one-key.md). **We don't expect set 10 to meet the target,** and didn't run it again.

### On one host there is no gain

`taskset -c 0-7 spinecut bench busy-hour --sets 6 --seed 4471 --size 8GB`, in turn on a quiet machine of 32 AMD cores. b113f367 was settled. Each run has 248 queries, so its p99 is its third worst wait.

| | p50 ms | p99 | Worst | Task ms a GB |
|---|---|---|---|---|
| 0.5.0 | 108, 110, 103 | 1,745, 1,484, 1,264 | 1,885, 1,601, 1,662 | 110, 103, 103 |
| b113f367 | 74, 151, 72 | **1,810, 960, 2,543** | **7,637**, 1,076, **14,561** | 74, 65, 106 |

Seven of 29 forms had over 1.2 times the release's task time, `logging-delay` 1.87. We suspect the rebuilds after a new version, which now share the cores with long queries, but kept no trace. [That was the cause](builds-after-a-new-version.md).

Then the same set one question at a time, on ec608fe0: `bench analysts --set 6 --seed 4471 --size 1GB --workers 4 --runs 15`, three times in turn. The mean task ms a GB fell from 245–260 to 127–163.
We meant to turn projections off, but `up` doesn't hand `SPINECUT_JAVA_OPTS` to its nodes, so builds may have run beside the questions. Four forms were over 1.2 times the release, none with overlapping ranges:

| Form | 0.5.0 | ec608fe0 | Ratio of medians |
|---|---|---|---|
| `inventors-by-country` | 61–68 | 69–109 | 1.52 |
| `days-pending-by-section` | 107–123 | 127–197 | 1.32 |
| `international-teams` | 129–139 | 144–178 | 1.26 |
| `logging-delay` | 201–216 | 245–274 | 1.21 |
