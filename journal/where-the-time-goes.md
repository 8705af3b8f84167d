# Where the time goes

## The questions, which only real machines answer

Where does a busy-hour query's wait go, phase by phase and machine by machine, on 30 workers and on 500? And how far is it from the hardware's limit?
One host can't say: it has no network, no uneven machines and no 500-way exchange. [The last run](500-machines.md) gave waits and task times, and nothing on what the machines did meanwhile.

## The runs

The engine is release 0.5.0 with a timing log, whose cost we didn't measure. All runs are `bench busy-hour --sets 6,7 --seed 8317`, with `reuse=false`. Every answer was checked and right, and none was refused. Each row is one run.

**We could have 500 machines in all, so the full size is 470 workers,** with 1.06 GB a core. They held only set 6: `certificates`, `patents` and `phylogenies`, 1.15 TB. Set 7's three documents were left out, to save machine time.

| Workers | Documents | Queries a second | Ingest MB/s | Queries | p50 ms | p99 ms | The limit's p50; p99 |
|---|---|---|---|---|---|---|---|
| **30** | sets 6 and 7, 101 GB | **4** | 88 | 1,207 | **242** | **9,316** | 6.2; 13.2 |
| 30 | the same | each form alone, twice | none | 120 | 198 | 1,915 | 7.4; 13.3 |
| 30 | set 6, 69 GB | 1 | 169 | 223 | 153 | 3,661 | 6.4; 13.3 |
| **470** | set 6, 1.15 TB | **0.5,** the same 223 queries | 83 | 223 | **443** | **28,702** | 6.7; 12.3 |
| 470 | the same | 4, without joins | 65 | 449 | 360 | 2,695 | 6.3; 12.3 |
| 470 | the same | each form alone, for the first time | none | 30 | 1,913 | 25,663 | |
| 470 | the same | then alone twice more | none | 60 | 777 | 20,404 | 8.1; 12.8 |

**470 workers can't carry the main job.** Two joins on `certificates` are 4% of the queries, and each takes 13 to 20 s alone. At 4 a second one would arrive every 6 s, so we didn't try that.

Workers had one core and 4 GB, and the five coordinators 8 cores. They were 2 ms apart, through tunnels that use their cores. The 30 were AMD EPYC of family 25, and read memory at 24 GB/s. The 470 were of family 26, at 30 GB/s.
Over 256 machines, that network delays a packet to a peer that has had none for half a minute, by up to seconds. We can't tell that apart from the exchange's own waits.

### The limit

The **limit** is the stored bytes that the query read, at the speed at which all workers read memory, plus three round trips: the client's, a pass's and the catalog's. An exchange adds two round trips, and nothing for its bytes.
So it is a floor, which no decoding or hashing would reach. **Even** is what today's tasks would need if their CPU time were spread evenly and nothing else cost anything.

The median is 39 times its limit on 30 workers, and 66 times on 470. The p99 is 700 and 2,300 times.

| Class | Queries | p50 ms | p99 | The limit's p50 | p99 | Task CPU ms a query | Of all task CPU |
|---|---|---|---|---|---|---|---|
| ***30 workers*** | | | | | | | |
| all | 1207 | 242 | 9,316 | 6.2 | 13.2 | 2,138 | 100% |
| few keys | 846 | 143 | 3,369 | 6.0 | 8.8 | 939 | 31% |
| text search | 98 | 485 | 9,558 | 7.6 | 8.6 | 3,341 | 13% |
| many keys | 171 | 667 | 7,739 | 10.5 | 12.7 | 3,272 | 22% |
| joins | 92 | 1,584 | 19,623 | 11.6 | 13.3 | 9,772 | 35% |
| ***470 workers*** | | | | | | | |
| all | 223 | 443 | 28,702 | 6.7 | 12.3 | 62,033 | 100% |
| few keys | 160 | 269 | 6,696 | 6.1 | 10.4 | 24,641 | 29% |
| text search | 14 | 557 | 5,157 | 7.4 | 8.1 | 58,758 | 6% |
| many keys | 32 | 1,068 | 6,189 | 10.2 | 12.3 | 47,104 | 11% |
| joins | 17 | 13,759 | 37,269 | 11.8 | 12.1 | 444,762 | 55% |

## The table

It is of the two runs in bold, by `bench/traces.py table`. [Benchmarks](../docs/internals/benchmarks.md#where-the-time-goes) has the commands, and [another entry](reading-the-benchmarks.md#the-columns-of-tracespy) defines each column.

- A bold row is the mean of that many queries, and its *last* is their whole wait. The slowest 1% of a small class is one query.
- *Coordinator* is ms of admission / planning / the pin and solving / parsing and combining / recording and HTTP. With the phases' *last*, that adds up to the wait. Phases under 0.5% of it are left out.
- *Computing* to *finished* are percentages of the mean worker's time up to the 90%. The last four are waits: for its core in the middle of a task, in line behind other tasks, for other workers' rows, and for the others to finish.

| Queries, and phase | Steps | Half, ms | 90% | Last | Limit; even | Coordinator | Computing | Sending | Disk | Core | Line | Rows | Finished | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| ***30 workers*** | | | | | | | | | | | | | | |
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
| ***470 workers*** | | | | | | | | | | | | | | |
| **all, typical** (45) | | | | **446** | 7.3; 71 | 0 / 3 / 5 / 13 / 49 | | | | | | | | |
| longest pass | 1.0 | 125 | 221 | 331 | | | 27 | 11 | 2 | 18 | 8 | 0 | 34 | in line 43%, lost its core 35% |
| other passes | 0.2 | 8 | 14 | 24 | | | 18 | 26 | 0 | 11 | 6 | 0 | 39 | lost its core 60%, in line 21% |
| merging rounds | 0.1 | 7 | 9 | 11 | | | 8 | 12 | 0 | 12 | 1 | 49 | 18 | others' rows 45%, lost its core 41% |
| forwarding | 0.1 | 3 | 7 | 11 | | | 6 | 9 | 0 | 7 | 1 | 31 | 47 | others' rows 72% |
| **all, slowest 1%** (3) | | | | **32,585** | 12.0; 1,600 | 0 / 5 / 605 / 7 / 51 | | | | | | | | |
| longest pass | 1.0 | 1,081 | 1,885 | 3,043 | | | 13 | 2 | 1 | 22 | 2 | 30 | 30 | others' rows 59%, in line 24% |
| other passes | 2.3 | 527 | 1,100 | 2,508 | | | 25 | 5 | 3 | 22 | 10 | 0 | 37 | in line 79% |
| merging rounds | 2.0 | 4,247 | 6,900 | 12,835 | | | 8 | 1 | 0 | 11 | 3 | 44 | 33 | others' rows 76%, lost its core 17% |
| forwarding | 2.7 | 7,569 | 10,147 | 13,531 | | | 6 | 2 | 0 | 17 | 1 | 51 | 22 | in line 48%, lost its core 34% |
| **few keys, typical** (32) | | | | **278** | 6.2; 32 | 0 / 2 / 1 / 12 / 52 | | | | | | | | |
| longest pass | 1.0 | 58 | 129 | 209 | | | 19 | 16 | 1 | 12 | 9 | 0 | 43 | lost its core 38%, in line 37%, network or coordinator 18% |
| other passes | 0.1 | 2 | 2 | 2 | | | 13 | 40 | 0 | 44 | 2 | 0 | 0 |  |
| **few keys, slowest 1%** (2) | | | | **6,809** | 8.0; 177 | 0 / 2 / 2 / 5 / 22 | | | | | | | | |
| longest pass | 1.0 | 2,520 | 4,878 | 6,241 | | | 3 | 1 | 1 | 7 | 58 | 0 | 30 | in line 100% |
| other passes | 0.5 | 74 | 184 | 537 | | | 13 | 7 | 2 | 20 | 17 | 0 | 40 | in line 95% |
| **text search, typical** (4) | | | | **624** | 7.6; 143 | 0 / 3 / 0 / 13 / 37 | | | | | | | | |
| longest pass | 1.0 | 314 | 462 | 572 | | | 29 | 4 | 2 | 27 | 11 | 0 | 26 | lost its core 58%, in line 20%, slower tasks 16% |
| **text search, slowest 1%** (1) | | | | **5,157** | 7.2; 163 | 0 / 5 / 0 / 17 / 18 | | | | | | | | |
| longest pass | 1.0 | 676 | 3,882 | 5,117 | | | 4 | 0 | 4 | 10 | 44 | 0 | 38 | in line 91% |
| **many keys, typical** (8) | | | | **1,180** | 10.3; 72 | 0 / 3 / 68 / 9 / 63 | | | | | | | | |
| longest pass | 1.0 | 109 | 186 | 308 | | | 21 | 13 | 1 | 16 | 14 | 0 | 35 | in line 54%, lost its core 34% |
| merging rounds | 1.1 | 147 | 245 | 367 | | | 9 | 6 | 0 | 13 | 1 | 36 | 34 | others' rows 60%, lost its core 22% |
| forwarding | 1.2 | 106 | 191 | 361 | | | 6 | 6 | 0 | 15 | 3 | 33 | 38 | others' rows 83% |
| **many keys, slowest 1%** (1) | | | | **6,189** | 10.1; 35 | 0 / 4 / 124 / 16 / 55 | | | | | | | | |
| longest pass | 1.0 | 186 | 2,322 | 4,317 | | | 1 | 1 | 0 | 4 | 35 | 0 | 59 | in line 100% |
| merging rounds | 1.0 | 54 | 85 | 135 | | | 6 | 11 | 0 | 4 | 1 | 48 | 30 | others' rows 58%, network or coordinator 31% |
| forwarding | 1.0 | 102 | 1,282 | 1,538 | | | 0 | 1 | 0 | 1 | 0 | 26 | 72 | others' rows 98% |
| **joins, typical** (5) | | | | **11,514** | 11.3; 1,042 | 0 / 5 / 221 / 33 / 98 | | | | | | | | |
| longest pass | 1.0 | 1,109 | 1,398 | 1,681 | | | 26 | 2 | 1 | 26 | 0 | 27 | 18 | lost its core 53%, slower tasks 23% |
| other passes | 3.4 | 363 | 538 | 783 | | | 37 | 8 | 2 | 21 | 2 | 4 | 27 | lost its core 51%, slower tasks 19% |
| merging rounds | 2.8 | 1,727 | 2,198 | 3,998 | | | 10 | 3 | 0 | 12 | 0 | 54 | 20 | in line 52%, others' rows 32% |
| forwarding | 4.8 | 2,872 | 3,851 | 4,695 | | | 10 | 2 | 0 | 18 | 0 | 49 | 22 | others' rows 62%, lost its core 27% |
| **joins, slowest 1%** (1) | | | | **37,269** | 12.1; 1,799 | 0 / 12 / 900 / 4 / 48 | | | | | | | | |
| longest pass | 1.0 | 440 | 632 | 769 | | | 42 | 6 | 1 | 25 | 0 | 0 | 26 | lost its core 83% |
| other passes | 2.0 | 133 | 267 | 873 | | | 25 | 17 | 2 | 13 | 2 | 0 | 42 | lost its core 75%, slower tasks 16% |
| merging rounds | 2.0 | 5,746 | 9,330 | 16,294 | | | 9 | 1 | 0 | 10 | 0 | 47 | 32 | others' rows 100% |
| forwarding | 3.0 | 12,273 | 15,244 | 18,369 | | | 6 | 4 | 0 | 16 | 0 | 57 | 17 | lost its core 81% |

All waits of each run together, in percent:

| Workers | Computing | Sending | Disk | Core | Line | Rows | Finished | Tails, after the 90% | The coordinator and client |
|---|---|---|---|---|---|---|---|---|---|
| 30 | 9 | 2 | 1 | 8 | 24 | 8 | 25 | 19 | 4 |
| 470 | 8 | 3 | 0 | 9 | 7 | 18 | 19 | 31 | 6 |

What the cores did meanwhile, by `/proc`. *Other processes* are mostly the tunnel and the VM's own agent:

| Machines | Their cores | MB/s each |
|---|---|---|
| ***30 workers*** | | |
| 5 × catalog | idle 88%, stolen 5%, other processes 4%, calls and TLS 3% | sent 19.1, received 18.9, read 0.0, written 0.2 |
| 1 × client | idle 74%, other threads 17%, stolen 6%, other processes 3% | sent 89.3, received 0.1, read 0.0, written 0.0 |
| 30 × worker | idle 34%, tasks 29%, other processes 11%, calls and TLS 11%, stolen 6%, ingest 3%, collecting 2%, compiling 2%, reading ahead 2% | sent 4.7, received 7.7, read 1.9, written 2.4 |
| ***470 workers*** | | |
| 5 × catalog | idle 82%, other processes 7%, stolen 6%, calls and TLS 4% | sent 17.7, received 17.3, read 0.0, written 0.1 |
| 1 × client | idle 63%, stolen 19%, other threads 13%, other processes 4% | sent 84.3, received 0.1, read 0.0, written 0.0 |
| 470 × worker | idle 62%, other processes 15%, calls and TLS 7%, stolen 7%, tasks 6%, collecting 1%, compiling 1% | sent 2.4, received 2.5, read 1.7, written 0.8 |

### The load

A machine has finished a phase once it has moved 99% of that phase's bytes. Workers tokenize what they receive, and write drafts and then sealed chunks. They were still warming up when both loads began.
We didn't measure what the network and disks could carry, so the load has no limit here.

| Phase | Half, s | 90% | Last | Their cores up to the 90% | MB/s each | The last tenth: bytes ÷ the others'; their cores |
|---|---|---|---|---|---|---|
| ***30 workers: 30 GB from 4 uploaders, in 102 s*** | | | | | | |
| uploaders send | 83 | 86 | 86 | idle 61%, other threads 16%, stolen 8%, calls and TLS 8%, other processes 4%, compiling 2%, kernel 1% | sent 85.1, received 0.1, read 0.0, written 0.0 | 1.00; idle 56%, other threads 17%, stolen 11%, calls and TLS 8% |
| workers receive | 80 | 89 | 95 | idle 26%, calls and TLS 14%, ingest 12%, compiling 12%, other processes 11%, other threads 8%, stolen 7%, tasks 7%, collecting 2% | sent 5.9, received 16.9, read 0.1, written 8.7 | 0.76; compiling 20%, calls and TLS 19%, other processes 12%, idle 11%, tasks 9%, other threads 9%, ingest 9%, stolen 7% |
| workers write | 102 | 103 | 103 | idle 30%, calls and TLS 14%, ingest 13%, compiling 12%, other processes 10%, other threads 7%, stolen 7%, tasks 6%, collecting 2% | sent 5.1, received 14.7, read 0.1, written 15.2 | 0.99; compiling 19%, calls and TLS 18%, idle 12%, other processes 11%, ingest 11%, other threads 10%, tasks 9%, stolen 9% |
| ***470 workers: 1.15 TB from 24 uploaders, in 344 s*** | | | | | | |
| uploaders send | 203 | 259 | 277 | idle 47%, other threads 27%, calls and TLS 10%, other processes 7%, stolen 6%, collecting 3%, compiling 1% | sent 184.6, received 0.5, read 0.0, written 0.9 | 1.40; idle 38%, other threads 33%, calls and TLS 12%, other processes 8%, stolen 5% |
| workers receive | 323 | 335 | 338 | idle 30%, other processes 20%, calls and TLS 13%, ingest 11%, stolen 10%, compiling 7%, other threads 4%, tasks 3%, kernel 1%, collecting 1% | sent 4.8, received 12.0, read 3.6, written 20.8 | 1.02; idle 29%, other processes 20%, calls and TLS 14%, ingest 11%, stolen 10%, compiling 7% |
| workers write | 327 | 331 | 338 | idle 30%, other processes 20%, calls and TLS 13%, ingest 11%, stolen 10%, compiling 8%, other threads 4%, tasks 3%, kernel 1%, collecting 1% | sent 4.8, received 12.1, read 3.6, written 21.0 | 1.00; idle 28%, other processes 20%, calls and TLS 14%, stolen 11%, ingest 11%, compiling 8% |

On 470, the last uploaders were last because we gave them more: those of `patents` sent 76 GB each, and the others 38 to 42. The workers end together, a minute after the last byte, when the chunks are sealed.
Each wrote 7 GB to keep 1.8. On 30, the uploaders had sent most of it after 60 s, and the rest took 26 s at a fifth of the rate. We didn't find out why.

## What it says

**Workers mostly wait.** They compute for under a tenth of the waits, and their cores are idle for 34% of the time on 30 and 62% on 470. Disks and admission hardly show.

1. **The large joins' exchange sets the p99.** Joins are 8% of the queries, 35% and 55% of the tasks' CPU time, and 11 of the slowest 13 on 30 and all 3 on 470. There, forwarding and merging take 26 of their 33 s, and compute for 6 to 8% of it.
   One alone leaves the cores 45% idle while each worker sends 107 to 136 MB, at only 5 to 8 MB/s. Calls, TLS and other processes then take three times the CPU of the tasks. Its tasks also cost 2.8 times as much CPU a GB as on 30.
2. **Light queries wait in line behind heavy ones.** The slowest 1% with few keys take 4.5 and 6.8 s, and would take 110 and 177 ms if even. They are in line for about half of the time up to the 90%, and that is all of their tail.
   The line is 72% of all tails on 30, and 41% on 470.
3. **Every pass waits for its last worker.** A typical pass with few keys has half of its workers done in 40 ms and the last in 117 on 30, and in 58 and 209 on 470. After the line, the cause is a worker that loses its core, and hardly ever one with more work.
   The tenth of the workers that were last most often had 13 to 14% of their time stolen by their hosts, and the rest 5 to 6%. They were last in 22% of the steps on 30, and 45% on 470. No table row has a fault as a cause.

Behind these stand two more:

- **Scheduling alone can't reach 250 ms.** Even spread, the slowest 1% would take 800 and 1,600 ms. Their tasks have to do less, or not run.
- **Recording and HTTP** take 19 ms of a typical query with few keys on 30, and 52 ms on 470, where two round trips are 4. We haven't looked into it.

Alone, the same forms wait 3.0 times as long on 470 as on 30, by geometric mean. Those without joins take 1.7 to 4.1 times, and the joins 2.4 to 14.

## What we got wrong

- **The first table showed 22% of a typical pass as sending.** It counted from a worker's first call to the end of its last, and workers that have finished take over others' tasks after a pause. That also hid half of the tail.
  A worker has now finished when its own tasks have, and sending is 5%.
- The uploaders of `phylogenies` sent nothing for over 150 s, since each of the 256 samples of their fingerprint generated a whole chain. The last run had met that too. A source with a recipe is no longer sampled.
- We expected about the last run's p99 on 30, which was 3.2 s. These 9.3 s are of another mix, on older processors. By half minutes the p99 ran from 1.6 to 13.3 s, so one run of 300 s can't settle a factor of two.

Also seen, and not looked into:

- 16 of the 470 workers gave up their warm-up, with `no copy of chunk 0 is in reach (here: silent for 5000 ms)`.
- During the load, three workers' links to many others were down. None was reported down during the queries.

It all took 390 core-hours: 92 for the 30 and for preparing the answers, 159 to start and load the 470, and 139 to query them.
