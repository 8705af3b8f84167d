# Where the time goes, with projections

## The question

On the same 30 machines and workload as [the last table](where-the-time-goes.md), what are the first hour's and the settled p99 now?
Which dear forms read a projection, which don't and why, what did the builds cost, and where does the time go now?

## The answer

**With automatic projections, the first hour overloads the cluster.** In both runs a sixth to a fifth of the queries were refused, so the p99 is infinite. The same build with `budgetPercent=0` refused none, at a p99 of 4.5 s.

**There is no settled figure.** After 24 minutes, 17 of them without queries, 12 of 26 projections were still pending, and our time was up.
With the nine that were ready and no build running, the p99 was 2.1 s.

No answer was wrong, and no node crashed. After these runs the default of `budgetPercent` became 0. Below, "the defaults" are those before that.

## The runs

The build is e7a4c93e, in which `spinecut.projections.budgetPercent` is 100 by default. Each numbered run is `bench busy-hour --sets 6,7 --seed 8317 --size 30GB --seconds 300`, once, with the same 1,207 arrivals and the timing log on.
**Sets 6 and 7 are seen:** the rewrites were developed on them. No projection was named by hand.

| Run | Cluster | Projections | Ingest MB/s | Refused | Read a projection | p50 ms | p90 | p99 |
|---|---|---|---|---|---|---|---|---|
| **1. First hour** | A | the defaults | 50 | **202** | 4 | **6,808** | ∞ | **∞** |
| 2. No projections | B | `budgetPercent=0`, not the default | 104 | 0 | 0 | 152 | 900 | 4,497 |
| **3. First hour again** | B | the defaults | 59 | **238** | 7 | **29,925** | ∞ | **∞** |
| 4. Nine ready, no builds | A | **those still pending were dropped by hand** | 88 | 0 | 71 | 128 | 563 | 2,125 |
| The last table's | | release 0.5.0 | 88 | 0 | | 242 | 1,810 | 9,316 |

Every refusal was `TOO_MANY_QUERIES`, after the client's retries. The slowest answers of runs 1 and 3 took 156 and 174 s.

- A and B each had 30 workers of one core and 4 GB, and five coordinators of 8 cores, 2 ms apart through tunnels that use their cores. They ran at the same time, and may have shared hosts.
- **All were AMD of family 26,** and read memory at 29 to 30 GB/s. The last table's were of family 25, at 24 GB/s. So run 2 against that table shows no gain of ours.
- Run 3 followed run 2 on the same workers, after a restart of the coordinators, with one round of warm-up and not two. Run 2's ingest had made a new version of `certificates`.
- Runs 2 and 4 were on different machines, and run 4's had been warm for longer. One run of 300 s can't settle a factor of two in the p99.
- Before run 4, each form was asked once, alone: p50 493 ms and at worst 6,437. That led to two more projections, of which one was being built meanwhile. We dropped those too.
- Each phase had its own command, so that it drew the same arrivals. `--phases first-hour,settled` in one command has still not run at this size, and we stopped `--phases settled` while it waited for builds. We didn't try `budgetPercent=400`.

## Why the first hour fails

The median wait in ms of the answered queries, by the half minute in which they arrived:

| From, s | 0 | 30 | 60 | 90 | 120 | 150 | 180 | 210 | 240 |
|---|---|---|---|---|---|---|---|---|---|
| 1. First hour | 1,785 | 1,014 | 594 | 553 | 292 | 4,202 | 35,371 | 41,051 | 70,995 |
| 2. No projections | 321 | 112 | 149 | 356 | 191 | 171 | 102 | 74 | 135 |
| 3. First hour again | 2,900 | 1,132 | 334 | 530 | 23,005 | 47,515 | 69,249 | 78,621 | 90,427 |

In both runs the first build, of `//citation`, ended after 127 and 91 s, and the waits ran away during the second. In run 1 that was `certificates` under `replaces, fingerprint`:

- Its main pass began at 169 s and took 328 s. It used **3,418 s of CPU, where all queries of run 2 used 1,778.**
- Its 1,920 tasks took a second or more each, and can't be preempted. They were hedged 3,770 times. On average they held 1.8 of a worker's four task threads.
- Until the queries had drained, workers were 1 to 7% idle, and spent 10 to 17% of their cores on collecting garbage. In run 2 that was 47% and 1%.
- Queries' tasks were hedged 361,787 times, against 49,969 in run 2.

**So a build doesn't give way to queries.** We read the following in the code, and haven't tested which part matters:

- A build is a user of its own in `TaskQueue`, and a user's recent share is compared before the order of starts, which alone has the build's setback of a minute.
- `Usage` charges a user up to four times over for having many calls waiting. All of this benchmark's analysts are one user, so the build is the polite one beside a flood. Many users might fare better.
- A new call runs one task at once, and hedges arrive in new calls.

## The builds

On cluster A, the first hour chose 26. Until run 4, the builds and any background trials used 10,941 s of task CPU, failed and stopped ones included, which is six times run 2's queries. Only the first was built wholly beside queries, and the other eight on an otherwise idle cluster, some beside a second build.

| Form | Of run 2's task time | Key | Build s | MB | Median task ms, run 2 → 4 | Median wait ms |
|---|---|---|---|---|---|---|
| `certificates/join-compromised-keys` | 16% | the key's `fingerprint` | 436 | 7,790 | 24,061 → 1,213 | 1,817 → 162 |
| `phylogenies/recurrent-mutations` | 5% | `string(.)` | 130 | 173 | 14,285 → 460 | 870 → 132 |
| `patents/most-cited` | 5% | `doc-number` | 127 | 227 | 10,307 → 344 | 707 → 89 |
| `ethereum/contracts-by-gas` | 2% | `to_address` | 85 | 2,994 | 10,005 → 2,552 | 2,195 → 355 |
| `charities/join-grants-to-non-filers` | 1% | `RecipientEIN, EIN` | 77 | 446 | 6,182 → 259 | 787 → 92 |
| `phylogenies/join-sources-of-outbreaks` | 1% | `introduced_from, name` | 35 | 433 | 4,144 → 569 | 478 → 149 |
| `phylogenies/join-labs-that-never-saw-a-lineage` | 1% | `lab` | 128 | 875 | 13,533 → 1,799 | 1,011 → 659 |
| `charities/join-where-grants-go` | 1% | `RecipientEIN, EIN`, with another ancestor's path | 68 | 451 | 9,214 → 405 | 797 → 180 |
| `charities/most-seats` | under 1% | `PersonNm` | 32 | 495 | 2,857 → 639 | 382 → 178 |

**A projection that is ready cuts its form's task time 4 to 31 times.** In run 4 every query of those forms read its projection. These dear forms read none. We matched them to projections by rows and key:

| Form | Of run 2's task time | Why not |
|---|---|---|
| `certificates/join-former-issuers` | 19% | **its build failed** after ten minutes, with `NO_ROOM_FOR_RESULT`. It stayed `pending`, and hadn't been tried again 12 minutes later |
| `certificates/busiest-domains` | 8% | built, and **evicted:** its 2,507 MB found no room, since the one above takes 99% of the budget |
| `patents/prior-art`, `certificates/look-alike-names` | 5%, 3% | text searches, for which none was chosen |
| `phylogenies/largest-clades-of-a-mutation`, `lineage-a-month`, `certificates/logging-delay` | 2% each | none was chosen |
| `phylogenies/heirs-of-a-mutation` | 2% | failed: `some of (//_) lie inside others`. So did a second one on that document |
| `patents/inventors-by-country`, `days-pending-by-section` | under 1.5% each | failed: an ancestor's path is too long, and the key isn't of short members |
| `ethereum/active-senders-a-day`, the joins of `ethereum` and `patents`, `commits/join-newcomers` | 2% or less each | those of their keys were still pending |
| `commits/join-forks-past-their-upstream` | under 1% | none was chosen |

The failed build's files count as one user's stored results, which may take a quarter of each disk's free space, three copies and the sort included. Workers had 25 GB free before the load and 18 to 19 GB three minutes after the failure.
A second build of `certificates` was using the same share. That is the likely cause, but the log has only the code. Even if it were built, the budget has hardly any room left for it.

## The table

It is by `bench/traces.py table`, and [the last one](where-the-time-goes.md#the-table) explains the columns and the limit. Refused queries aren't in a trace, so runs 1 and 3 look better here than they were.
The script fails on a query that read a projection, whose ID has `/projection` added in the logs. We took that suffix out of the log lines first, and the script is not yet fixed.

| Class | Queries | p50 ms | p99 | The limit's p50 | p99 | Task CPU ms a query | Of all task CPU |
|---|---|---|---|---|---|---|---|
| ***1. First hour, answered queries only*** | | | | | | | |
| all | 1005 | 2,418 | 125,682 | 6.1 | 12.6 | 1,896 | 100% |
| few keys | 699 | 1,156 | 94,644 | 6.0 | 8.4 | 800 | 29% |
| text search | 86 | 7,108 | 100,789 | 7.3 | 8.1 | 3,169 | 14% |
| many keys | 141 | 5,920 | 118,000 | 10.4 | 12.2 | 2,725 | 20% |
| joins | 79 | 14,736 | 156,471 | 11.3 | 12.6 | 8,730 | 36% |
| ***2. No projections*** | | | | | | | |
| all | 1207 | 152 | 4,497 | 6.2 | 12.7 | 1,473 | 100% |
| few keys | 846 | 103 | 1,633 | 6.0 | 8.2 | 650 | 31% |
| text search | 98 | 258 | 2,885 | 7.3 | 8.1 | 2,371 | 13% |
| many keys | 171 | 439 | 4,030 | 10.4 | 12.2 | 2,212 | 21% |
| joins | 92 | 1,024 | 11,682 | 11.3 | 12.7 | 6,704 | 35% |
| ***3. First hour again, answered queries only*** | | | | | | | |
| all | 969 | 16,741 | 159,151 | 6.1 | 12.7 | 1,992 | 100% |
| few keys | 680 | 12,303 | 137,727 | 6.0 | 8.5 | 836 | 29% |
| text search | 81 | 26,611 | 159,917 | 7.3 | 8.1 | 3,258 | 14% |
| many keys | 131 | 21,630 | 159,271 | 10.4 | 12.2 | 2,815 | 19% |
| joins | 77 | 31,327 | 173,544 | 11.3 | 12.7 | 9,468 | 38% |
| ***4. Nine ready, no builds*** | | | | | | | |
| all | 1207 | 128 | 2,125 | 6.1 | 12.0 | 1,170 | 100% |
| few keys | 879 | 92 | 1,153 | 6.0 | 8.2 | 665 | 41% |
| text search | 98 | 253 | 1,897 | 7.3 | 8.1 | 2,421 | 17% |
| many keys | 138 | 318 | 2,042 | 10.4 | 11.0 | 1,468 | 14% |
| joins | 92 | 365 | 9,236 | 10.1 | 12.6 | 4,212 | 27% |

Run 4's median is 21 times its limit, and its p99 177 times. Runs 1 to 3 are shown for all classes together, and run 4 in full.

| Queries, and phase | Steps | Half, ms | 90% | Last | Limit; even | Coordinator | Computing | Sending | Disk | Core | Line | Rows | Finished | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| ***1. First hour, answered queries only*** | | | | | | | | | | | | | | |
| **all, typical** (201) | | | | **2,898** | 7.8; 76 | 0 / 3 / 12 / 10 / 19 | | | | | | | | |
| longest pass | 1.0 | 705 | 1,742 | 2,332 | | | 3 | 1 | 1 | 5 | 48 | 0 | 42 | in line 95% |
| other passes | 0.5 | 58 | 165 | 225 | | | 7 | 3 | 1 | 9 | 35 | 1 | 44 | in line 87% |
| merging rounds | 0.4 | 98 | 180 | 290 | | | 4 | 3 | 0 | 10 | 10 | 36 | 37 | in line 74%, others' rows 18% |
| **all, slowest 1%** (11) | | | | **141,890** | 11.2; 372 | 0 / 3 / 335 / 7 / 802 | | | | | | | | |
| longest pass | 1.0 | 7,681 | 24,412 | 48,438 | | | 0 | 0 | 0 | 1 | 58 | 0 | 40 | in line 100% |
| other passes | 2.9 | 17,415 | 43,871 | 58,533 | | | 1 | 0 | 0 | 1 | 61 | 2 | 35 | in line 99% |
| merging rounds | 1.8 | 3,821 | 14,003 | 19,572 | | | 0 | 1 | 0 | 0 | 31 | 10 | 58 | in line 97% |
| forwarding | 0.5 | 416 | 2,432 | 4,044 | | | 0 | 1 | 0 | 0 | 28 | 7 | 64 | in line 100% |
| broadcasts | 1.0 | 910 | 6,384 | 10,155 | | | 0 | 1 | 0 | 0 | 33 | 0 | 66 | in line 100% |
| ***2. No projections*** | | | | | | | | | | | | | | |
| **all, typical** (243) | | | | **156** | 7.1; 34 | 0 / 2 / 2 / 6 / 26 | | | | | | | | |
| longest pass | 1.0 | 47 | 83 | 107 | | | 31 | 8 | 2 | 9 | 17 | 0 | 32 | in line 56%, lost its core 25% |
| other passes | 0.2 | 2 | 3 | 4 | | | 32 | 24 | 0 | 7 | 8 | 0 | 29 | in line 38%, lost its core 34%, network or coordinator 19% |
| merging rounds | 0.2 | 6 | 8 | 8 | | | 11 | 14 | 0 | 12 | 3 | 40 | 20 | others' rows 37%, network or coordinator 24%, lost its core 20%, in line 16% |
| **all, slowest 1%** (13) | | | | **6,267** | 12.2; 548 | 0 / 5 / 56 / 12 / 27 | | | | | | | | |
| longest pass | 1.0 | 621 | 1,103 | 1,373 | | | 15 | 1 | 2 | 12 | 35 | 7 | 28 | in line 83% |
| other passes | 2.2 | 577 | 1,064 | 1,302 | | | 10 | 2 | 2 | 11 | 37 | 6 | 33 | in line 83% |
| merging rounds | 1.9 | 1,102 | 1,751 | 2,120 | | | 13 | 1 | 0 | 14 | 11 | 31 | 30 | in line 34%, lost its core 31%, others' rows 29% |
| forwarding | 1.2 | 860 | 1,120 | 1,270 | | | 8 | 1 | 0 | 18 | 0 | 54 | 20 | others' rows 75%, lost its core 16% |
| broadcasts | 0.9 | 26 | 56 | 101 | | | 1 | 27 | 0 | 1 | 24 | 0 | 47 | in line 62%, network or coordinator 34% |
| ***3. First hour again, answered queries only*** | | | | | | | | | | | | | | |
| **all, typical** (195) | | | | **15,943** | 7.5; 84 | 0 / 3 / 14 / 12 / 20 | | | | | | | | |
| longest pass | 1.0 | 4,348 | 10,719 | 14,657 | | | 0 | 0 | 0 | 1 | 62 | 0 | 37 | in line 98% |
| other passes | 0.5 | 267 | 603 | 801 | | | 4 | 1 | 1 | 6 | 46 | 4 | 39 | in line 95% |
| merging rounds | 0.3 | 128 | 287 | 408 | | | 2 | 2 | 0 | 4 | 26 | 20 | 46 | in line 88% |
| **all, slowest 1%** (10) | | | | **165,660** | 10.6; 382 | 0 / 4 / 79 / 5 / 2,224 | | | | | | | | |
| longest pass | 1.0 | 34,725 | 83,151 | 99,463 | | | 0 | 0 | 0 | 0 | 66 | 0 | 33 | in line 100% |
| other passes | 2.0 | 15,953 | 35,895 | 51,612 | | | 0 | 1 | 0 | 1 | 63 | 1 | 35 | in line 100% |
| merging rounds | 1.4 | 2,499 | 5,103 | 8,794 | | | 1 | 1 | 0 | 2 | 39 | 18 | 38 | in line 97% |
| forwarding | 0.3 | 920 | 1,258 | 2,375 | | | 1 | 0 | 0 | 5 | 43 | 22 | 28 | in line 99% |
| broadcasts | 0.6 | 13 | 665 | 1,104 | | | 0 | 3 | 0 | 0 | 14 | 0 | 83 | in line 79%, network or coordinator 21% |
| ***4. Nine ready, no builds*** | | | | | | | | | | | | | | |
| **all, typical** (243) | | | | **131** | 6.7; 29 | 0 / 2 / 1 / 5 / 25 | | | | | | | | |
| longest pass | 1.0 | 37 | 67 | 91 | | | 32 | 11 | 2 | 10 | 13 | 0 | 33 | in line 42%, lost its core 33%, network or coordinator 15% |
| other passes | 0.2 | 2 | 4 | 5 | | | 22 | 31 | 1 | 6 | 8 | 0 | 33 | network or coordinator 46%, lost its core 29%, in line 19% |
| merging rounds | 0.0 | 1 | 2 | 2 | | | 12 | 18 | 0 | 12 | 2 | 37 | 19 | lost its core 50%, others' rows 23%, network or coordinator 23% |
| **all, slowest 1%** (13) | | | | **5,629** | 11.6; 565 | 0 / 7 / 53 / 3 / 42 | | | | | | | | |
| longest pass | 1.0 | 581 | 887 | 1,050 | | | 20 | 2 | 1 | 16 | 27 | 4 | 30 | in line 42%, lost its core 26% |
| other passes | 1.5 | 203 | 402 | 464 | | | 14 | 6 | 1 | 13 | 26 | 2 | 38 | in line 62%, tasks run again 17% |
| merging rounds | 1.8 | 962 | 1,925 | 2,499 | | | 12 | 1 | 0 | 14 | 7 | 29 | 36 | in line 43%, others' rows 33%, lost its core 21% |
| forwarding | 1.1 | 920 | 1,213 | 1,435 | | | 9 | 1 | 0 | 18 | 1 | 51 | 20 | others' rows 35%, lost its core 30%, in line 29% |
| broadcasts | 0.4 | 30 | 50 | 76 | | | 1 | 12 | 0 | 1 | 51 | 0 | 35 | in line 82% |
| **few keys, typical** (177) | | | | **93** | 6.1; 20 | 0 / 1 / 0 / 4 / 23 | | | | | | | | |
| longest pass | 1.0 | 23 | 43 | 62 | | | 31 | 14 | 1 | 9 | 10 | 0 | 34 | in line 47%, lost its core 29%, network or coordinator 18% |
| other passes | 0.1 | 1 | 1 | 2 | | | 12 | 45 | 0 | 4 | 8 | 0 | 32 | network or coordinator 62%, in line 16%, lost its core 16% |
| **few keys, slowest 1%** (9) | | | | **1,577** | 7.1; 103 | 0 / 12 / 1 / 5 / 46 | | | | | | | | |
| longest pass | 1.0 | 476 | 1,019 | 1,327 | | | 7 | 2 | 1 | 10 | 43 | 0 | 37 | in line 84% |
| other passes | 0.8 | 51 | 148 | 186 | | | 14 | 6 | 2 | 9 | 24 | 0 | 44 | in line 75%, network or coordinator 22% |
| **text search, typical** (20) | | | | **252** | 7.1; 79 | 0 / 2 / 0 / 6 / 26 | | | | | | | | |
| longest pass | 1.0 | 114 | 178 | 218 | | | 40 | 4 | 2 | 10 | 16 | 0 | 27 | lost its core 41%, in line 28% |
| **text search, slowest 1%** (1) | | | | **1,897** | 7.3; 111 | 0 / 1 / 0 / 3 / 38 | | | | | | | | |
| longest pass | 1.0 | 1,094 | 1,647 | 1,855 | | | 6 | 1 | 0 | 13 | 49 | 0 | 30 | in line 100% |
| **many keys, typical** (28) | | | | **329** | 10.4; 43 | 0 / 2 / 12 / 4 / 30 | | | | | | | | |
| longest pass | 1.0 | 63 | 105 | 142 | | | 27 | 11 | 1 | 10 | 17 | 0 | 34 | in line 34%, lost its core 33% |
| merging rounds | 1.0 | 94 | 117 | 137 | | | 7 | 10 | 0 | 9 | 1 | 55 | 18 | lost its core 66%, others' rows 17% |
| **many keys, slowest 1%** (2) | | | | **2,161** | 10.4; 93 | 0 / 1 / 8 / 1 / 12 | | | | | | | | |
| longest pass | 1.0 | 459 | 938 | 1,098 | | | 7 | 2 | 1 | 12 | 46 | 0 | 33 | in line 100% |
| merging rounds | 1.0 | 228 | 768 | 1,041 | | | 3 | 2 | 0 | 4 | 17 | 20 | 53 | in line 76% |
| **joins, typical** (20) | | | | **394** | 10.2; 53 | 0 / 9 / 9 / 24 / 23 | | | | | | | | |
| longest pass | 1.0 | 72 | 121 | 167 | | | 24 | 9 | 4 | 17 | 16 | 1 | 30 | lost its core 42%, in line 37% |
| other passes | 1.9 | 37 | 74 | 106 | | | 20 | 17 | 2 | 9 | 13 | 1 | 39 | in line 33%, network or coordinator 30%, lost its core 23% |
| merging rounds | 0.7 | 36 | 49 | 55 | | | 7 | 6 | 0 | 8 | 10 | 47 | 22 | others' rows 54%, network or coordinator 35% |
| **joins, slowest 1%** (1) | | | | **9,236** | 12.0; 950 | 0 / 2 / 27 / 3 / 18 | | | | | | | | |
| longest pass | 1.0 | 310 | 384 | 468 | | | 61 | 2 | 0 | 12 | 3 | 0 | 22 | slower tasks 49%, lost its core 45% |
| other passes | 1.0 | 31 | 47 | 84 | | | 36 | 21 | 1 | 6 | 5 | 0 | 32 | lost its core 52%, network or coordinator 24%, in line 23% |
| merging rounds | 2.0 | 1,908 | 4,342 | 5,235 | | | 13 | 0 | 0 | 17 | 2 | 35 | 33 | in line 42%, lost its core 40% |
| forwarding | 2.0 | 2,231 | 2,831 | 3,399 | | | 7 | 0 | 0 | 17 | 0 | 61 | 15 | others' rows 67%, lost its core 26% |

| Run | All waits together | The workers' cores | MB/s each |
|---|---|---|---|
| 1 | line 42%, tails 28%, finished 24%, admission 2%, recording and HTTP 1%, rows 1%, core 1% | tasks 40%, calls and TLS 14%, other processes 13%, collecting 10%, stolen 9%, idle 7%, compiling 4%, ingest 2%, reading ahead 2% | sent 7.1, received 8.8, read 8.7, written 7.0 |
| 2 | finished 21%, line 18%, tails 17%, computing 12%, rows 10%, core 9%, recording and HTTP 6%, sending 3%, parsing and combining 2%, pin and solving 1%, disk 1%, planning 1% | idle 47%, tasks 20%, other processes 11%, calls and TLS 10%, stolen 3%, ingest 3%, compiling 2%, collecting 1%, reading ahead 1% | sent 4.8, received 8.3, read 8.3, written 5.6 |
| 3 | line 42%, tails 28%, finished 25%, admission 3% | tasks 42%, other processes 14%, calls and TLS 13%, collecting 10%, stolen 8%, idle 5%, reading ahead 3%, ingest 2%, compiling 2% | sent 7.5, received 9.5, read 6.4, written 8.3 |
| 4 | finished 21%, tails 19%, computing 13%, line 12%, rows 10%, core 8%, recording and HTTP 8%, sending 4%, parsing and combining 2%, pin and solving 1%, disk 1%, planning 1% | idle 56%, tasks 16%, other processes 9%, calls and TLS 7%, stolen 5%, ingest 3%, collecting 1%, compiling 1%, reading ahead 1% | sent 3.8, received 6.7, read 1.2, written 2.4 |

## What it says

1. **While a large build runs, the time goes in line behind it.** The line is 42% of all waits and 99% of the tails, and computing is under 1%. Builds need a bound on their share of a worker, and less hedging, before they can start unasked.
2. **Builds are too dear to settle soon.** The one that serves `join-compromised-keys` took 436 s, and its main pass alone 1,749 s of CPU. Each use saves 23 s of task time.
3. **With nine ready, one join sets the tail.** `join-former-issuers` is 10 of the slowest 13 in run 4, and their merging and forwarding take 3.9 of 5.6 s. The slowest 1% still average 5,629 ms, against 6,267 with no projections, so the p99's halving overstates the gain.
4. The typical query still waits for its last worker, at 37 ms for half of them and 91 for the last. Recording and HTTP take 25 of its 131 ms.

## What we got wrong

- We believed that a build gives way to queries, and planned only a first hour and a settled one. Runs 2 and 3 were added once the first had failed.
- We allowed under ten minutes for settling. The cluster had finished 14 of 26 after 24.
- We expected the budget to decide which dear forms are served. It cost one, and the builds' time and failures cost more.
- We expected the last table's processors, and so planned no run without projections.

It all took 85 core-hours.
