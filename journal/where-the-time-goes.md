# Where the time goes

## The questions, which only real machines answer

Where does a busy-hour query's wait go, phase by phase and machine by machine, on 30 workers and on 500? And how far is it from the hardware's limit?
One host can't say: it has no network, no uneven machines and no 500-way exchange. [The last run](500-machines.md) gave waits and task times, and nothing on what the machines did meanwhile.

## 30 workers

Release 0.5.0 with the timing log, on `--sets 6,7 --seed 8317 --size 30GB`: 4 queries a second for 300 s, beside an ingest of 88 MB/s. All answers were right.
[Benchmarks](../docs/internals/benchmarks.md#where-the-time-goes) defines the columns.

30 workers, which read memory at 24.0 GB/s in the median. 0 queries ran on several coordinators.

| Class | Queries | p50 ms | p99 | The limit's p50 | p99 | Task CPU ms a query | Of all task CPU |
|---|---|---|---|---|---|---|---|
| all | 1207 | 242 | 9,316 | 6.2 | 13.2 | 2,138 | 100% |
| few keys | 846 | 143 | 3,369 | 6.0 | 8.8 | 939 | 31% |
| text search | 98 | 485 | 9,558 | 7.6 | 8.6 | 3,341 | 13% |
| many keys | 171 | 667 | 7,739 | 10.5 | 12.7 | 3,272 | 22% |
| joins | 92 | 1,584 | 19,623 | 11.6 | 13.3 | 9,772 | 35% |

| Queries, and phase | Steps | Half, ms | 90% | Last | Limit; even | Coordinator | Computing | Sending | Disk | Core | Line | Rows | Finished | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **all, typical** (243) | | | | **246** | 7.5; 54 | 0 / 2 / 3 / 6 / 18 | | | | | | | | |
| longest pass | 1.0 | 83 | 151 | 184 | | | 28 | 5 | 2 | 10 | 23 | 0 | 32 | in line 51%, lost its core 24% |
| other passes | 0.3 | 7 | 12 | 15 | | | 33 | 14 | 1 | 9 | 13 | 0 | 30 | in line 41%, lost its core 25%, network or coordinator 23% |
| merging rounds | 0.2 | 13 | 16 | 18 | | | 9 | 10 | 0 | 11 | 4 | 47 | 19 | lost its core 38%, others' rows 35%, network or coordinator 17% |
| **all, slowest 1%** (13) | | | | **12,180** | 12.4; 797 | 0 / 3 / 77 / 13 / 23 | | | | | | | | |
| longest pass | 1.0 | 2,244 | 3,578 | 4,210 | | | 8 | 1 | 1 | 9 | 41 | 4 | 36 | in line 83% |
| other passes | 1.6 | 681 | 1,284 | 1,747 | | | 9 | 1 | 1 | 11 | 41 | 2 | 34 | in line 86% |
| merging rounds | 1.9 | 1,890 | 3,264 | 4,108 | | | 10 | 1 | 0 | 15 | 9 | 32 | 33 | others' rows 48%, in line 36% |
| forwarding | 1.1 | 1,167 | 1,494 | 1,885 | | | 8 | 1 | 0 | 19 | 1 | 51 | 20 | others' rows 68% |
| broadcasts | 0.4 | 24 | 60 | 115 | | | 1 | 17 | 0 | 1 | 30 | 0 | 51 | in line 57%, network or coordinator 37% |
| **few keys, typical** (170) | | | | **145** | 6.2; 27 | 0 / 1 / 0 / 4 / 19 | | | | | | | | |
| longest pass | 1.0 | 40 | 89 | 117 | | | 22 | 7 | 1 | 8 | 22 | 0 | 39 | in line 60%, lost its core 18% |
| other passes | 0.1 | 1 | 2 | 3 | | | 22 | 31 | 0 | 9 | 11 | 0 | 26 | in line 55%, lost its core 25%, network or coordinator 15% |
| **few keys, slowest 1%** (9) | | | | **4,490** | 7.3; 110 | 0 / 1 / 2 / 2 / 13 | | | | | | | | |
| longest pass | 1.0 | 1,017 | 2,676 | 3,833 | | | 3 | 1 | 1 | 4 | 50 | 0 | 41 | in line 100% |
| other passes | 0.8 | 151 | 395 | 639 | | | 6 | 2 | 1 | 8 | 41 | 0 | 43 | in line 99% |
| **text search, typical** (20) | | | | **497** | 7.7; 132 | 0 / 3 / 0 / 18 / 21 | | | | | | | | |
| longest pass | 1.0 | 254 | 386 | 456 | | | 32 | 2 | 2 | 12 | 27 | 0 | 25 | in line 50%, lost its core 29% |
| **text search, slowest 1%** (1) | | | | **9,558** | 8.6; 245 | 0 / 1 / 0 / 4 / 38 | | | | | | | | |
| longest pass | 1.0 | 5,846 | 6,714 | 9,515 | | | 3 | 0 | 1 | 5 | 67 | 0 | 24 | in line 81% |
| **many keys, typical** (35) | | | | **689** | 10.6; 94 | 0 / 2 / 19 / 5 / 20 | | | | | | | | |
| longest pass | 1.0 | 136 | 262 | 321 | | | 22 | 3 | 1 | 13 | 29 | 0 | 33 | in line 50%, lost its core 20% |
| merging rounds | 1.0 | 228 | 285 | 319 | | | 10 | 4 | 0 | 16 | 2 | 48 | 20 | others' rows 38%, lost its core 32%, network or coordinator 17% |
| **many keys, slowest 1%** (2) | | | | **8,751** | 11.5; 309 | 0 / 0 / 4 / 1 / 11 | | | | | | | | |
| longest pass | 1.0 | 2,372 | 3,248 | 4,171 | | | 7 | 0 | 0 | 13 | 45 | 0 | 35 | in line 98% |
| other passes | 1.5 | 749 | 1,044 | 1,369 | | | 5 | 1 | 0 | 5 | 58 | 0 | 30 | in line 100% |
| merging rounds | 1.0 | 456 | 2,571 | 3,195 | | | 1 | 0 | 0 | 1 | 27 | 12 | 59 | in line 96% |
| **joins, typical** (20) | | | | **1,647** | 12.2; 291 | 0 / 4 / 51 / 7 / 20 | | | | | | | | |
| longest pass | 1.0 | 395 | 550 | 600 | | | 24 | 1 | 1 | 21 | 19 | 12 | 22 | lost its core 44%, in line 28% |
| other passes | 2.9 | 245 | 391 | 510 | | | 32 | 4 | 2 | 14 | 13 | 4 | 31 | in line 50%, lost its core 26% |
| merging rounds | 1.9 | 276 | 329 | 377 | | | 7 | 4 | 0 | 7 | 3 | 61 | 18 | others' rows 52%, lost its core 23% |
| forwarding | 0.1 | 10 | 13 | 15 | | | 6 | 5 | 0 | 9 | 1 | 58 | 20 | others' rows 36%, network or coordinator 26%, lost its core 25% |
| broadcasts | 1.2 | 33 | 47 | 65 | | | 1 | 26 | 0 | 1 | 44 | 0 | 28 | network or coordinator 65%, in line 26% |
| **joins, slowest 1%** (1) | | | | **19,623** | 12.5; 1,401 | 0 / 1 / 211 / 2 / 25 | | | | | | | | |
| longest pass | 1.0 | 523 | 699 | 793 | | | 52 | 0 | 2 | 18 | 2 | 0 | 26 | lost its core 91% |
| other passes | 2.0 | 131 | 264 | 398 | | | 28 | 3 | 3 | 16 | 5 | 0 | 44 | lost its core 42%, in line 21%, slower tasks 18%, disk 15% |
| merging rounds | 2.0 | 6,913 | 10,335 | 11,118 | | | 8 | 0 | 0 | 16 | 14 | 31 | 30 | others' rows 71%, in line 20% |
| forwarding | 4.0 | 4,411 | 4,996 | 7,076 | | | 10 | 1 | 0 | 30 | 1 | 48 | 12 | others' rows 86% |

All waits together: finished 25%, line 24%, tails 19%, computing 9%, core 8%, rows 8%, recording and HTTP 2%, sending 2%, pin and solving 1%, parsing and combining 1%, disk 1%.
