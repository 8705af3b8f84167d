# Late workers, and what a pass costs on many

## The problem

In [the busy hour on 30 machines](where-the-time-goes-with-cheap-builds.md), half of the workers ended a typical pass after 27 ms, and the last after 70. Some 37,000 tasks were hedged with no fault.
On 470 a light pass took 209 ms, and its median worker 58.

No cluster was at hand, so the options ran on the simulated clock, through the real scheduler and task queue. The model was fitted to those tables: a round trip of 4 ms, 40 µs of one coordinator thread for each message, 1.5 ms to prepare a call,
speeds that differ by a fifth, a threefold slowness a tenth of the time, and a pause of up to 60 ms every 2 s. **These are simulated figures, unless they say otherwise.**

    mvn -Dquick -pl cluster -am test -Dtest='HedgePolicyTest#printUnevenMachines' -Dsurefire.failIfNoSpecifiedTests=false -Dspinecut.compare=true

## What it showed

- **The hedged tasks have a cause.** `hedgedTasks` counts a backup whose own worker returned nothing before its helpers had done all of its share. With those pauses the model gives 12 to 17 a query, as the machines did (16).
  The waste was in `relievedTasks`: a tenth of all tasks, of which most were then done twice.
- **A pass with merged outputs got no help** until a call lagged by 40 ms, since one task that is done elsewhere spoils [a merged output](merging-on-workers.md).
- **On 240 workers the coordinator's own messages made calls look late.** Batches every 20 ms took half of its time, and helping those calls doubled their number.

## What was done

| Change | By itself, in trials with other seeds and 40 or 60 µs a message |
|---|---|
| A worker leaves deferred tasks out of its merges, so passes with groups of under 16 KiB a task are helped like any other | on 30, p50 from 72 ms to 51, and p99 from 401 to 319 |
| A call is overdue only after a further margin: a handover, and a message for each call | a quarter fewer tasks sent twice on 30, and over half fewer on 240, for 1 or 2 ms at the median |
| The workers of a wide pass report less often: 48 ms on 240, and at most 60 | on 240, p50 from 124 to 105 |
| A call that is overdue and in line is told to go first | 1 or 2% of the mean. Behind a backlog that no helper can take, a wait of 241 ms falls below 120 |
| A backup counts its helper's reading from disk | 510 chunks read in place of 519, in the mean of 200 seeds of `ColdDiskTest` |
| From 64 messages on, several threads send them | not measured: it needs a coordinator with cores of its own |

All but the last two together, by the command above:

| | p50 ms | p99 | Tasks sent twice | Messages a query |
|---|---|---|---|---|
| 30 workers, totals | 45 → 46 | 848 → 865 | 11.1% → 8.5% | 224 → 213 |
| 30 workers, groups | 66 → 46 | 980 → 865 | 2.8% → 8.5% | 144 → 213 |
| 240 workers, totals | 80 → 79 | 959 → 965 | 9.5% → 3.6% | 1,612 → 1,001 |
| 240 workers, groups | 86 → 79 | 1,059 → 965 | 2.1% → 3.6% | 1,042 → 1,001 |

The p99 moves by 5% with any change of the schedule. The model doesn't spoil merges, so that was tried on real processes: three workers with a core each, one of them stopped for up to 100 ms in each query, and an old and a new coordinator asked in turn, 50 times each.

| Pass, ms | Median | Mean | 90% | Second waves |
|---|---|---|---|---|
| `customers-of-a-month`, merged | 56 → 34 | 51 → 43 | 72 → 83 | 0 → 0 |
| `days-pending-by-section`, merged | 56 → 37 | 52 → 46 | 76 → 88 | 0 → 1 |
| `weak-keys-a-month`, not merged | 13 → 16 | 19 → 18 | 45 → 27 | 0 → 0 |

With three workers, helping one uses up the budget of a quarter of the tasks, which we take to be why the 90% is worse. The last row pays for the margin.

**On 30 real machines the typical pass shows little gain.** One settled run of set 10, at about 63fcc257, had half of its workers end after 32 ms, 90% after 50 and the last after 66. The 27, 50 and 70 above were of other sets and machines.
It sent 10% of its tasks twice, 16 a query as `hedgedTasks`, and 21 of 1,262 supersteps were second waves. So the model lacks something: real help takes longer to end than simulated. Timing the helpers' calls is the next step.

## A rush

250 users asked 40 queries a second, one in ten a large grouping, of ten nodes on four cores. One more asked a light filter each second, which took 0.1 to 0.2 s when calm. Each figure is one real run, and the build before these changes was not run.

| A call in line is told to go first | His worst wait | A refusal's median; worst |
|---|---|---|
| once it is overdue by the median call | 3.7 s, 9.5 s | 0.5, 0.6 s; 4.4, 5.2 s |
| or once another worker has ended in an eighth of the time | 3.8 s, 1.5 s | 0.9, 0.7 s; 4.1, 6.4 s |

In the wait of 9.5 s two workers had ended within 54 ms. The other three left the call in line, so no median formed, hence the second rule. **The aim of five times the calm wait is still missed,** and he was refused three times in two of the runs.
In the waits of 3.7 and 3.8 s all five workers were late. We suspect that starved cores made his tasks look heavy everywhere. Judging them by CPU time, or by the coordinator's prediction, is the next step.

## Small documents

A pass called every worker that preferred one of its chunks. A greedy set cover now chooses fewer, where 64 or more hold them and each thread would have under a million rows. Mean waits on 240 workers:

| Chunks | Calls | ms, at about 100 task ms a GB | At 15 times that |
|---|---|---|---|
| 100 | 100 → 35 | 23 → 14 | 26 → 20 |
| 500 | 233 → 109 | 41 → 26 | 50 → 48 |
| 700 | 239 → 150 | 42 → 32 | 59 → 63 |

Three copies allow no more than a third. Dealing a small upload to few workers would, but all coordinators must agree on a deal before its size is known. That was not built.

## What failed, or was left

| Tried | Result |
|---|---|
| Telling late calls to go first, as the whole remedy | our first guess, since the last worker was mostly "in line". The mean stayed at 184 ms: relief already covers what can be moved |
| Telling them as soon as half have ended | it reordered a healthy line of queries, and 132 tasks were sent twice where the limit is 51 |
| Among those told, the least work first | no difference |
| Asking every late call for a batch before helping it | as quick, with fewer tasks sent twice and more messages. The margin does the same with no protocol |
| Relief only once half of the calls have ended | p99 on 30 from 373 to 405 |
| A handover of 6 ms in place of 3 | fewer tasks sent twice, but relief came too late on a quick network |
| Judging outputs by their merged size | `customers-of-a-month` gained nothing. A merged output now says how large its own task's was |
| A tree of workers | not built. On 240, sending takes 10 ms of one thread, and reading as much. A level would cost a round trip of 4 to 7 ms, and 15 messages each way on a worker's one core, about 7 ms. It may pay from 500 on |

`ColdDiskTest`'s limit of 512 chunks lies in the middle of what other seeds give: the old scheduler passed it with 48 seeds of 200, and this one with 99.
