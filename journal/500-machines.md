# 500 machines

## The questions, and the answers

Nothing had run on more than 240 machines or a terabyte. One host can't say what 500 real workers cost a pass, a shuffle or a coordinator, nor hold the data. So, once:

| Question | Must | Answer |
|---|---|---|
| The unseen busy hour's p99 on 30 workers | 250 ms | **3,191 ms** |
| The same in a burst | 1 s | **infinite:** 310 of 707 were refused |
| Q1 to Q4 on 4 TB with chains 300 million deep, on 500 | 1 s | **1,308**, 528, 558 and 512 ms |
| The busy hour's p99 on 500 ÷ on 30, both at 1 GB a core | 1.5 | **34:** 107 s |
| The same while two machines are destroyed ÷ calm | 2 | **not measured:** the run was cut short |

In the runs that ended, every answer was checked and was right. Each figure is from one run of e50a172d, which is older than the exchange of columns.

## Method

`--sets 6,7,8 --seed 61`, with joins, `reuse=false` and an ingest. Nobody had run or profiled those sets. Sets 6 and 7 are now seen; of set 8 we have read only the report's rows.
Five catalog machines of 8 cores were the coordinators. Machines were 2 ms apart, through tunnels that use their cores, and their speeds differed twofold.

| | 30 workers | 500 workers |
|---|---|---|
| VMs, with 4 GB a core | 30 of one core | 408 of one core, and 46 of two with a worker pinned to each. We could have 500 machines in all, loaders included |
| AMD EPYC family | 26 | 25, on the twelve that we looked at |
| Realistic documents | 150 GB | 2.5 TB, or 4 GB stored on each worker |
| The deep document | 244 GB, stored after the busy hour | 4.07 TB and 520 billion nodes, or 3.2 GB stored on each |
| Before the busy hour | four queries of each form | one each of 28 forms, and none of the other 62 |
| Arrivals | 1,202 in 300 s | the first 324 of those, in 75 s |

**Over 256 machines, that network delays a packet to a peer that has had none for half a minute,** by up to seconds. So the 500 had slower cores, colder code and a worse network, and the ratios aren't those of size alone.

## The busy hour on 30

| | Queries | p50 ms | p90 | p99 | Cores busy |
|---|---|---|---|---|---|
| each form alone, twice | 180 | 252 | 1,232 | 3,353 | |
| 4 a second, beside an ingest of 77 MB/s | 1,202 | 240 | 1,198 | **3,191** | 60% |
| 24 a second for 30 s: those answered | 397 of 707 | 30,069 | 47,053 | 57,902 | 99% |

**The p99 is what the joins cost.** Had each query waited only its form's time alone, it would still be 2,039 ms. Alone, 44 of the 90 forms take over 250 ms.

- Of the slowest 24 queries, 18 were joins, and 13 were the two on `certificates`, of 26 and 31 s of task time. Spread perfectly over 30 cores, that is 0.9 and 1.0 s.
- Their times alone are 47% of their waits. The rest came with the load. None waited to be admitted.
- Disks mattered little: 100 MB a query, and waits of 6% of the task time.
- In `join-former-issuers`, the pass that feeds the shuffle has 63% of the task time, and the partitions 25%.

**The burst is more than the cores can do.** A query takes 3.4 s of task time in the mean, so 24 a second need 81 cores.

## 4 TB

Both clusters had 8.1 GB a core. Medians of nine, after five to warm up, in ms:

| | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 |
|---|---|---|---|---|---|---|
| wait on 30 | 748 | 306 | 325 | 315 | 811 | 2,692 |
| wait on 500 | 1,308 | 528 | 558 | 512 | 1,723 | 5,328 |
| the worst of the nine | 2,661 | 614 | 844 | 604 | 2,343 | 11,013 |
| the very first | 20,189 | 1,277 | 7,586 | 1,055 | 5,394 | 10,978 |
| task time a worker, on 30 | 425 | 162 | 193 | 178 | 559 | 2,426 |
| on 500 | 646 | 222 | 297 | 246 | 858 | 4,219 |

Waits grew 1.6 to 2.1 times, and the same tasks' time 1.4 to 1.7 times, which we put down to the processors. That leaves 1.1 to 1.4 for 17 times the workers.
Q1 misses because its tasks fill 646 ms of each core, and a pass takes about twice its mean worker's task time, as on 30 it took 1.8 times. It began 40 s after the last commit, beside the deletion of drafts, and was still falling: its last run took 1,164 ms.

## The busy hour on 500

All 324 answers were right, and none was refused. The p50 was 55 s and the p99 **107 s**. Workers were 94% busy, and the last answer came two minutes after the last arrival.

**The cause is task time: 622 ms a GB, where 30 workers took 149.** Four queries a second then bring 926 s of it each second, to 500 cores. The rest of each wait is the line on the workers. Admission was 3% of the waits, and disks 9% of the task time.

| | Share of the task time, on 30; on 500 | Task time a GB, 500 ÷ 30 | Alone on 30, ms | Alone on 500, for the first time |
|---|---|---|---|---|
| `join-compromised-keys` | 11%; 30% | 11.8 | 2,039 | 21,089 |
| `join-former-issuers` | 9%; 23% | 12.6 | 2,238 | 49,593, on two coordinators at once |
| `busiest-domains` | 12%; 6% | 2.5 | 871 | 12,994 |
| all joins; 8 forms, by geometric mean | 34%; 62% | 5.3 | | |
| 31 forms of one pass | | 3.4 | | |
| 29 others | | 2.9 | | |

The last column is from the coordinators' logs, since we stopped that run after 28 forms.

- About three times is common to all forms. Q1 to Q6 explain 1.5 of it. Cold code and full cores, on which [a task's time is 2.5 times its CPU](a-workers-core.md), weren't measured apart.
- **The large joins lose four times more, in their shuffles.** The rounds of partitions in `join-former-issuers` grew from 54, 120 and 120 tasks to 1,782, 6,000 and 6,000, and from 25% of its task time to 84%. A partition's task took 0.2 to 1.7 s, where it had taken 5 to 64 ms.
  Each gathers from 500 holders in place of 30. We have no profile to split that between calls, spills and the network's delays.
- **66 of the 324 queries ran to their end on two coordinators.** A client asks a second when the first seems silent, and nothing stopped the loser. One coordinator's host stole half of its time. That work is on top of the task time above.

## Two machines destroyed

They were destroyed just before the same 324 arrivals were played again, and not among them as we had planned. Both were declared dead within 17 s. The time for which we had the machines ended 150 s later, before the line had drained.
So there is no p99, and **that run's answers count as unchecked.** The coordinators' logs show:

- 259 queries had ended well.
- The catalog changed its leader 12 s into the load.
- In the next 45 s, two of the five coordinators failed 54 queries with the retryable `CHUNK_UNAVAILABLE`, though two dead workers can't take a chunk's third copy. 51 of those had ended well on a later try.
  We suspect the rule that gives up on copies that are silent for 5 s. The log doesn't have the error's causes, and we haven't reproduced it.

`bench keys` and `bench nest` weren't run.

## Getting the data in

| Step | Machines | Time |
|---|---|---|
| Preparing the answers and offsets of 2.5 TB: 235 passes, the longest 14 minutes | 29 of 8 cores | under 26 minutes |
| Sending 4.07 TB | 40 of 8 cores | 7 minutes, at about 11 GB/s, with workers 74% busy |
| Sending 2.5 TB, while the earlier documents were sealed | the same | 8 minutes, with workers 93% busy |
| From the last byte to the last commit | | 2 minutes |

The loaders' client was changed for this run in three ways, none of which is in the release. The 30 were loaded by the usual one.

- It took ranges of 0.5 to 2 GB from a common counter, in place of a fixed part, and began the next document when none was left. On 30 workers, one slow loader of nine had ended six minutes after the others.
- It didn't sample a generated source for its fingerprint, nor read it again to check it. Each of the 256 samples generates a whole chain, which took four of the five minutes in which `commits` was stored.
- Only two loaders committed. **Each one's coordinator sealed every chunk,** so 40 might have done it 40 times.

## What we got wrong

- A first attempt timed nothing. It was left unattended for half an hour, and the machines were taken back as idle, at a cost of 360 core-hours. One of its passes also filled 24 GB of disk, so spills are now compressed.
- This one took 640 core-hours: 185 for the 30 and the preparing, 330 to start and load the 500, and 125 to query them. We had left sealing out of the estimate, and expected the 500 to carry the load. A second, lower rate would have told more than a second overload.
- A run writes its trace at its end, so the two that were cut short left none.
- `--alone` left the queries after second 60 out of its table, as if they were a burst's. That is fixed. The figures here are from the trace, which was whole.

**Next:** profile one lone `join-former-issuers` on 240 workers, below the size at which this network delays.
