# Where the time goes, with narrow projections and cheap builds

## The question

Automatic builds [overloaded 30 machines](where-the-time-goes-with-projections.md). Since then projections have become narrow, builds write their rows once, and background tasks pause for queries.
On the same machines and workload, does the first hour now hold, how long does the cluster take to settle, and which forms then set the p99?
One host can't say: its workers share their cores, and it has no room for a document of 30 GB beside five others.

## The answer

**The first hour holds: no query was refused. Settled, the p99 is 1.5 s,** where it was 4.5 s without projections. Every answer was right.

The build is acc394b2, with the defaults and nothing named by hand. It has no word index and no guesses after an ingest yet, and builds one projection at a time.
The run is `bench busy-hour --sets 6,7 --seed 8317 --size 30GB --seconds 300 --phases first-hour,settled`, once, with the timing log on. **Those sets are seen.**
The 30 workers had one core and 4 GB, and the five coordinators 8 cores. All were AMD of family 26, as in the last table, 2 ms apart through tunnels that use their cores.

| Phase | Queries | Read a projection | Task ms a GB | p50 ms | p90 | p99 | Worst |
|---|---|---|---|---|---|---|---|
| No projections, from the last table | 1,207 | 0 | | 152 | 900 | 4,497 | 11,682 |
| First hour | 1,207 | 19 | 126 | 192 | 898 | **4,997** | 15,636 |
| Settled | 1,146 | 295 | 61 | 116 | 325 | **1,538** | 7,202 |
| its first 211 s | 795 | | | 103 | 242 | 560 | 731 |
| the rest, after a new version of `certificates` | 351 | | | 142 | 532 | 2,642 | 7,202 |

- **The benchmark's ingest sets the settled p99.** It stores the most popular document again. The new version has no projections, and none of its three was ready in the 90 s that were left. Ten of the twelve slowest queries are theirs. We hadn't expected that: so a build's time is part of the main number.
- Before that the p99 was 560 ms. The dearest forms were then scans that no projection serves: `largest-clades-of-a-mutation` at 517 task ms a GB, `reverted-by-another` 293, `greatest-divergence` 259, `heirs-of-a-mutation` 253, and the search `prior-art` 195.
- The cluster settled ten minutes after the first hour began, five of them without load. It built 25 projections in 2 to 144 s each, where 32 to 436 s had been usual. Four more failed, for rows inside rows and for keys with several items.
- Builds took 3% of the workers' cores before the new version, ingest 6%, tasks 12%, and calls and TLS 9%.
- A look-up of 8 task ms a GB still waits 60 to 80 ms. Recording and HTTP take 25 of that. Without any fault, 37,232 tasks were hedged.

## The table of the settled phase

[The first table](where-the-time-goes.md#the-table) explains the columns.

| Class | Queries | p50 ms | p99 | The limit's p50 | p99 | Task CPU ms a query | Of all task CPU |
|---|---|---|---|---|---|---|---|
| all | 1146 | 116 | 1,538 | 6.1 | 10.7 | 939 | 100% |
| few keys | 962 | 104 | 669 | 6.0 | 10.1 | 665 | 59% |
| text search | 90 | 222 | 1,104 | 7.3 | 8.1 | 2,463 | 21% |
| many keys | 11 | 734 | 1,889 | 10.7 | 10.7 | 2,575 | 3% |
| joins | 83 | 162 | 7,202 | 10.0 | 12.7 | 2,240 | 17% |

| Queries, and phase | Steps | Half, ms | 90% | Last | Limit; even | Coordinator | Computing | Sending | Disk | Core | Line | Rows | Finished | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **all, typical** (230) | | | | **117** | 6.5; 22 | 0 / 3 / 1 / 9 / 26 | | | | | | | | |
| longest pass | 1.0 | 27 | 50 | 70 | | | 29 | 14 | 2 | 10 | 11 | 0 | 33 | in line 40%, lost its core 30%, network or coordinator 18% |
| other passes | 0.4 | 4 | 6 | 9 | | | 13 | 42 | 0 | 6 | 7 | 0 | 33 | network or coordinator 44%, lost its core 25%, in line 19% |
| **all, slowest 1%** (12) | | | | **3,034** | 11.4; 416 | 0 / 5 / 32 / 2 / 25 | | | | | | | | |
| longest pass | 1.0 | 399 | 661 | 776 | | | 23 | 1 | 5 | 19 | 19 | 9 | 24 | in line 58% |
| other passes | 2.1 | 309 | 522 | 661 | | | 23 | 2 | 6 | 18 | 21 | 6 | 25 | in line 64%, lost its core 16% |
| merging rounds | 1.5 | 491 | 758 | 911 | | | 15 | 1 | 0 | 16 | 5 | 37 | 26 | lost its core 43%, in line 33%, others' rows 19% |
| forwarding | 0.7 | 406 | 497 | 574 | | | 8 | 1 | 0 | 25 | 6 | 41 | 19 | in line 58%, lost its core 22% |
| broadcasts | 0.8 | 17 | 35 | 48 | | | 1 | 23 | 0 | 2 | 32 | 0 | 43 | in line 50%, network or coordinator 30%, lost its core 19% |

All waits together: finished 17%, tails 17%, computing 16%, recording and HTTP 15%, line 8%, core 8%, sending 6%, parsing and combining 5%, rows 4%, disk 2%, planning 2%, pin and solving 1%.
The tails: in line 42%, lost its core 27%, network or coordinator 13%, slower tasks 7%, disk 6%, others' rows 2%, tasks run again 2%, more tasks 1%. A tenth of the workers caused 19% of them.

It took 28 core-hours.

## A second question

Since that run, prose has a word index, projections are guessed after an ingest and built three at once, and long tasks pause for light queries.
What do those give on the same workload? And what is the p99 on set 10, which a model wrote without reading the engine, and which nobody has profiled? Each takes 30 machines.

**On the unseen set the settled p99 is 5.7 s, and on the seen ones 0.73 s.** Every answer was right, and none was refused.

The build is c0708c92, and the commands and sizes are as above. Set 10 had seed 4409. Each ran once, side by side on its own machines, which were AMD of family 25 and read memory at 24 to 26 GB/s. **Those are slower than the first run's,** so the two runs show no ratio.

| Sets | Phase | Queries | Read a projection | Task ms a GB | p50 ms | p90 | p99 | Worst |
|---|---|---|---|---|---|---|---|---|
| 6 and 7, seen | first hour | 1,207 | 27 | 182 | 278 | 1,650 | **13,101** | 35,904 |
| | settled | 1,146 | 323 | 55 | 110 | 277 | **733** | 9,761 |
| 10, unseen | first hour | 1,212 | 3 | 262 | 627 | 4,871 | **19,669** | 27,541 |
| | settled | 1,209 | 340 | 140 | 144 | 619 | **5,712** | 8,128 |

- **733 ms is no gain over 1,538.** This time the ingest ended in the last 15 s, so only three dear queries met the new version. It compares with the first run's 560. That version's three projections then took 115 to 135 s, with no load. In set 10 no ingest ended.
- **The first hour is worse than we guessed.** In set 10 the workers were 6% idle, and background tasks got 5% of their cores. Builds took up to 479 s, so the exchanges that they would end kept them from ending. The benchmark didn't wait for the guesses that follow an ingest. We can't tell how much of the rise from 5 s is the processors', and how much that of three builds at once or of letting light queries pass.
- **Projections served too little of the unseen set.** Those that did serve cost 17 to 127 task ms a GB. These set the tail, and have not been profiled:

| Form of set 10 | Read a projection | Task ms a GB | Supersteps | p50 ms |
|---|---|---|---|---|
| `join-readmissions` | 0 of 19 | 1,728 | 18 | 5,488 |
| `clubs-with-most-starters` | 0 of 17, though one was built for it | 1,505 | 6 | 2,270 |
| `members-with-many-pharmacies` | 9 of 30 | 1,031 | 22 | 2,593 |
| `subjects-by-repository` | 0 of 14, likewise | 906 | 8 | 669 |
| `join-cited-from-elsewhere` | 0 of 8 | 830 | 10 | 798 |
| `late-goals-by-substitutes` | 0 of 12 | 597 | 2 | 579 |
| `goals-from-corners` | 0 of 11 | 405 | 2 | 423 |

We matched those two projections to their forms by rows and key. Set 10 counts as seen from here on.

On the seen sets the tail is now scans: `largest-clades-of-a-mutation` at 489 task ms a GB, `greatest-divergence` 294, `heirs-of-a-mutation` 265, and `prior-art` 216, where the word index shows no gain.

Set 10, settled:

| Class | Queries | p50 ms | p99 | The limit's p50 | p99 | Task CPU ms a query | Of all task CPU |
|---|---|---|---|---|---|---|---|
| all | 1209 | 144 | 5,712 | 6.2 | 13.9 | 1,775 | 100% |
| few keys | 979 | 130 | 1,126 | 6.1 | 7.8 | 961 | 44% |
| text search | 65 | 151 | 1,452 | 6.3 | 6.5 | 860 | 3% |
| many keys | 61 | 2,036 | 7,629 | 10.4 | 10.8 | 9,204 | 26% |
| joins | 104 | 183 | 7,953 | 10.1 | 13.9 | 5,655 | 27% |

All waits together: finished 20%, line 16%, tails 16%, computing 15%, core 11%, rows 9%, recording and HTTP 6%, sending 3%, parsing and combining 1%, planning 1%, pin and solving 1%.
The tails: in line 54%, lost its core 28%, network or coordinator 7%, others' rows 6%, slower tasks 4%, tasks run again 1%. A tenth of the workers caused 27% of them.

Both took 78 core-hours.
