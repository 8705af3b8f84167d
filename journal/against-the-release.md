# Against release a5670f57

Did all the changes together make a workload that nobody had profiled faster, and what did they cost? These runs were on a quiet VM with 32 vCPUs of an AMD EPYC.

## 1. `bench analysts --set 5 --size 1GB --seed 842117`: a5670f57 against 000f2b65
1 GB a document, a new cluster of 4 workers pinned to 8 cores for each run, the driver on 16 others. Three runs each, in turn; 7 timed askings a form.
Every answer was right (release: 24, and 6 joins refused; candidate: 30). A second cluster on 8 other cores ran `changesets` from the start of each run.

| Task ms a GB | release | candidate | ratio of medians (each pair) |
|---|---|---|---|
| mean, without joins | 368.5, 293.6, 286.5 | 134.1, 113.9, 158.4 | **0.46** (0.36, 0.39, 0.55). Target, a third: MISSED |
| geometric mean, without joins | 186.2, 142.8, 143.8 | 88.1, 72.7, 99.9 | **0.61** (0.47, 0.51, 0.69) |
| mean; geometric mean, with joins | refused | 346.6, 282.1, 377.3; 121.7, 99.8, 138.8 | |

Worst form: legal-entities/look-up, **1.83** (pairs 1.13, 1.37, 1.86; waits 21, 13, 13 ms against 16, 16, 23). Limit 1.2: MISSED. Next: talk-pages/comments-that-st…, 1.23.
Joins, candidate: contracts/join-before-thei… 5,688, 4,521, 5,768 (waits 905, 741, 919 ms); the other five 137 to 563.
One build's runs differ by up to 1.4 times, so a single form's ratio near 1.2 is not settled.

Ingest CPU seconds of the workers (+ the catalog and coordinator nodes), from /proc. They include JIT compilation and idle time while the driver works out answers.

| Document | release | candidate | ratio of medians, workers; all nodes (limit 1.25) | stored bytes, release; candidate | ratio (limit 1.1) |
|---|---|---|---|---|---|
| contracts | 45.4+44.9, 34.0+16.5, 29.9+13.8 | 41.0+16.7, 35.4+14.1, 37.1+15.6 | 1.09; 1.04 | 366,935,928; 367,478,004 | 1.00 |
| legal-entities | 25.4+18.3, 18.0+11.6, 18.5+11.3 | 22.1+11.8, 23.0+11.7, 21.2+11.5 | 1.19 (worst pair 1.28); 1.14 | 125,093,577; 134,667,839 | 1.08 |
| talk-pages | 34.6+12.7, 28.4+12.5, 26.7+10.3 | 27.0+10.0, 24.6+10.2, 29.5+11.8 | 0.95; 0.90 | 404,728,190; 393,832,206 | 0.97 |
| changesets (set 3) | 50.0+49.7, 35.6+15.5, 33.1+15.1 | 42.1+16.4, 36.2+15.3, 38.5+15.6 | 1.08; 1.06 | 305,697,400; 266,013,388 | 0.87 |

`changesets`, task ms a GB: geometric mean 299.0, 203.2, 207.1 against 118.0, 87.3, 102.0 (0.49). Candidate's mean 183.1, 139.3, 160.7; the release's mean and forms were cut off the output.

| Form (names cut to 16 letters) | release, 3 runs | candidate, 3 runs | ratio of medians |
|---|---|---|---|
| contracts/latest-of-a-buye | 574.0, 528.3, 585.1 | 178.9, 156.9, 200.9 | 0.31 |
| contracts/single-bids | 110.9, 84.0, 91.4 | 45.1, 30.2, 43.6 | 0.48 |
| contracts/a-sector-by-year | 1320.9, 1155.0, 1059.7 | 238.5, 194.6, 316.5 | 0.21 |
| contracts/top-suppliers | 564.6, 385.1, 328.2 | 236.2, 205.9, 304.1 | 0.61 |
| contracts/over-budget | 188.3, 114.8, 122.7 | 72.5, 51.3, 83.7 | 0.59 |
| contracts/median-bids-on-a | 121.4, 103.6, 106.3 | 88.1, 59.8, 81.2 | 0.76 |
| contracts/cross-border | 833.1, 665.0, 698.1 | 141.9, 133.8, 156.8 | 0.20 |
| contracts/direct-suppliers | 369.0, 269.4, 254.1 | 209.1, 186.6, 224.9 | 0.78 |
| legal-entities/look-up | 19.3, 11.5, 11.3 | 21.9, 15.7, 21.0 | 1.83 |
| legal-entities/name-search | 12.8, 8.9, 10.6 | 12.6, 10.6, 13.3 | 1.19 |
| legal-entities/lapsed-by-countr | 140.2, 97.0, 98.4 | 42.3, 37.5, 45.7 | 0.43 |
| legal-entities/overdue | 371.6, 261.9, 298.2 | 27.0, 19.9, 37.4 | 0.09 |
| legal-entities/crowded-addresse | 271.3, 225.1, 215.1 | 174.1, 132.7, 190.2 | 0.77 |
| legal-entities/run-from-abroad | 467.6, 395.9, 389.3 | 138.1, 117.1, 164.8 | 0.35 |
| legal-entities/funds-by-month | 178.2, 126.7, 138.3 | 136.0, 107.5, 153.6 | 0.98 |
| legal-entities/distinct-names | 1592.9, 1133.5, 1065.3 | 758.9, 684.6, 957.5 | 0.67 |
| talk-pages/people-on-a-page | 20.1, 10.4, 15.3 | 12.6, 13.1, 14.6 | 0.86 |
| talk-pages/toxic-users | 233.8, 176.8, 195.2 | 129.7, 109.4, 169.9 | 0.66 |
| talk-pages/a-user-by-hour | 1012.5, 901.5, 841.2 | 129.4, 98.8, 130.2 | 0.14 |
| talk-pages/abuse-below-a-us | 96.2, 72.2, 60.0 | 82.2, 63.2, 98.4 | 1.14 |
| talk-pages/busiest-pages | 77.0, 67.5, 65.3 | 69.1, 63.7, 77.9 | 1.02 |
| talk-pages/escalations | 141.9, 134.6, 124.1 | 142.0, 129.6, 172.1 | 1.05 |
| talk-pages/sections-on-a-to | 64.8, 57.0, 50.9 | 56.2, 50.5, 68.3 | 0.99 |
| talk-pages/comments-that-st | 60.6, 60.6, 52.6 | 75.3, 61.7, 74.4 | 1.23 |

## 2. `bench/peers.sh --seed 842118`: a5670f57 against b8ce79f3
**Two runs each, not three** (no time for the third pair), in turn. Each on a new cluster of 4 workers, which shares 8 pinned cores with the driver and the peers; median of 5.
Events and records ran at the same time on separate sets of 8 cores. The candidate's runs waited 3 and 27 s for the host's CPUs, the release's 7 and 12. Every run exited 0, with answers checked.

| Best peer ÷ ours: least; geometric mean (must: 1; 2) | release | candidate |
|---|---|---|
| `--events 8000000 --chdb` (DuckDB, and ClickHouse in two layouts) | 0.18; 0.42 and 0.18; 0.56 (13 queries: `join` left out, as it refuses joins) | 0.32; 0.70 and 0.27; 0.63 (14 queries) |
| `--records 8GB` (DuckDB) | 0.50; 1.57 and 0.66; 1.59 | **0.43; 1.20 and 0.34; 0.94** |

**On flat records the candidate is SLOWER than the release, by about 1.3 times**; in both pairs on 9 of 11 queries. Cause not looked into. These are waits, not task time.

| Wait, ms | release | candidate | DuckDB ÷ release | DuckDB ÷ candidate |
|---|---|---|---|---|
| C1 | 17.0, 15.3 | 23.0, 25.5 | 0.78, 1.00 | 0.66, 0.54 |
| C2 | 22.4, 18.6 | 21.9, 27.9 | 4.48, 4.69 | 3.45, 3.04 |
| C3 | 26.6, 24.8 | 35.3, 36.3 | 1.39, 1.20 | 1.07, 0.71 |
| C4 | 113, 108 | 138, 150 | 1.55, 1.04 | 0.90, 0.89 |
| C5 | 50.9, 38.4 | 73.7, 79.8 | 4.18, 4.26 | 2.88, 2.16 |
| C6 | 10.8, 13.1 | 14.9, 20.0 | 1.20, 0.69 | 0.84, 0.44 |
| E1 | 15.1, 20.6 | 21.9, 22.5 | 0.91, 0.73 | 0.64, 0.49 |
| E2 | 23.8, 24.6 | 30.6, 35.3 | 3.60, 4.74 | 2.99, 2.02 |
| E3 | 8.07, 9.79 | 10.6, 10.9 | 0.58, 0.66 | 0.50, 0.34 |
| E4 | 57.7, 52.7 | 62.9, 62.4 | 4.03, 5.74 | 3.46, 3.24 |
| E5 | 22.2, 21.5 | 23.4, 19.3 | 0.50, 0.72 | 0.43, 0.47 |

| Wait, ms | release | candidate | best ÷ release | best ÷ candidate |
|---|---|---|---|---|
| J1 | 32.8, 32.9 | 23.6, 18.2 | 0.19, 0.18 | 0.32, 0.28 |
| J2 | 1279, 1054 | 540, 556 | 0.18, 0.24 | 0.43, 0.50 |
| J3 | 78.3, 81.1 | 40.5, 47.1 | 0.50, 0.63 | 0.99, 1.11 |
| J4 | 137, 137 | 99.7, 103 | 0.25, 0.30 | 0.38, 0.42 |
| J5 | 147, 140 | 121, 95.8 | 0.23, 0.27 | 0.32, 0.46 |
| look-up | 15.9, 15.0 | 12.8, 10.0 | 4.85, 5.65 | 5.99, 5.95 |
| distinct | 495, 462 | 319, 261 | 0.41, 0.49 | 0.67, 0.75 |
| top-ten | 602, 458 | 304, 341 | 0.29, 0.42 | 0.63, 0.55 |
| median | 357, 318 | 65.9, 73.2 | 0.18, 0.21 | 0.88, 0.69 |
| word | 15.5, 14.3 | 15.1, 14.0 | 1.76, 2.02 | 1.82, 1.83 |
| semi-join | 725, 590 | 349, 347 | 0.24, 0.31 | 0.52, 0.44 |
| join | not run | 280, 289 | | 0.37, 0.34 |
| user | 9.83, 6.96 | 11.6, 17.0 | 0.88, 2.57 | 0.80, 0.46 |
| minute | 9.67, 6.97 | 6.18, 11.7 | 0.37, 0.65 | 0.69, 0.27 |

## 3. The candidate alone, 61857593
Four new clusters at once, each of 4 workers on its own 8 cores, so the machine was saturated (28 of 32 cores busy; the runs waited 345, 39 and 22 s for the host's CPUs) and the nodes were cold.
**Rough upper bounds: don't publish these.** Three runs, cut off at 135 s. Each cell is the command's wall time in ms, first asking/second, JVM start included.

**`./spinecut query DOC QUERY --no-reuse -o parquet > FILE` FAILED, 6 times of 6: status 70, and 4 bytes written.** Only the first 150 bytes of stderr were kept (a warning about sun.misc.Unsafe from org.apache.arr…).
Queries: `for $c in /json/_ return [$c/id, $c/author, $c/score]` and `for $e in //h return [name($e), $e/@w]`.

**`bench nest --rows 20000000`: no figure.** Neither chain nor bushy got through start, ingest, one nest and its checks within 135 s, in any run. That doesn't show a miss of the target.

| | `comments`, 1 GB of JSON Lines | `chain`, 1 GB of XML, 64,977,925 deep |
|---|---|---|
| `describe` | 4453/4173, 3103/3823, 3931/3912 | 3905/3429, 4157/5511, 4329/4284 |
| `-o arrow` (75 MB; 16 MB. By `count()`, 2,874,038 and 1,298,491 rows; contents not checked) | 16134/6559, 11684/6811, 9651/5733 | 9709/8335, 7847/5078, 8199/3807 |
| children, N = 1001 | 1131/1146, 1436/1889, 1722/1747 | 2485/2431, 1836/2401, 1895/1786 |
| ancestors, N = 1001 | cut off, 2213/1731, 2197/1744 | 2284/1677, 1884/2131, 1583/1690 |
| children, N mid-document | cut off, 1196/1312, 1269/1115 | cut off, 1789/1715, 1464/1496 |
| ancestors, N mid-document | cut off, 1345/1208, 1134/1016 | cut off, 1555/1583, 1225/1097 |

Of the position queries, only the numbers of rows and the first and last ancestors were checked, by eye.

## Why flat records got slower

We didn't know then; [a later page](asking-at-once.md) has the causes. With `bench forms`, light queries' task time is within about a quarter of the release's, but their waits are 4 to 10 ms longer, and half or more of that was there at c9469320.

One guess, from reading the code only, is the warm-up, which f855cfcb lengthened from 60 s to 150. Neither benchmark waits for its end. Its threads may compete with the timed queries, and the first worker to finish gets every task that it has a copy for.
To tell, time one cluster while it warms and afterwards, and compare each worker's tasks. That wouldn't explain the look-up, since `bench analysts` does wait.
