# Hedging: silence, projection and learned speeds

## The problem

A superstep ends with its slowest worker, so one sick worker in sixteen is in every query's wait. A killed
worker is easy, because its connection resets. A paused or slow one looks like a worker with a long task,
and tasks range from a millisecond to seconds. No one timeout suits both.

## The options

All are settings of `HedgePolicy`, run through the real scheduler and task queue on a simulated clock:
16 workers of one thread, 600 queries at random times, supersteps of about 48 ms.

    mvn -Dquick -pl cluster -am test -Dtest=HedgePolicyTest -Dsurefire.failIfNoSpecifiedTests=false -Dspinecut.compare=true

- **None:** wait, and treat all workers as equal.
- **Speeds:** give slower workers less, by a moving average. No hedges.
- **Silence:** speeds, and hedge a call that has sent nothing for 100 ms. Workers send a batch every 20 ms.
- **Timer:** hedge any call older than 100 ms, with no budget and no speeds.
- **Projection:** silence, and hedge a call whose progress points past 1.5 times the median call's time,
  within a budget of 10%. Shown without speeds, and with them, which is what we run.

Simulated p99 in ms. A spell or a pause afflicts another worker for 2 s in every 10.

| 4 queries/s (16% load) | None | Speeds | Silence | Timer | Projection | Projection and speeds |
|---|---|---|---|---|---|---|
| healthy | 136 | 138 | 138 | 136 | 136 | 138 |
| one worker 2× slower | 332 | 150 | 150 | 186 | 148 | 144 |
| one worker 4× slower | 1,405 | 156 | 156 | 160 | 157 | 146 |
| spells of 10× slower | 1,587 | 1,426 | 1,426 | 140 | 139 | 149 |
| pauses | 1,949 | 1,951 | 158 | 175 | 161 | 160 |

| 16 queries/s (65% load) | None | Speeds | Silence | Timer | Projection | Projection and speeds |
|---|---|---|---|---|---|---|
| healthy | 356 | 361 | 361 | 594 | 357 | 368 |
| one worker 2× slower | 11,362 | 395 | 395 | 2,288 | 394 | 383 |
| one worker 4× slower | 59,239 | 562 | 562 | 2,940 | 453 | 392 |
| spells of 10× slower | 4,006 | 2,070 | 2,070 | 584 | 359 | 360 |
| pauses | 2,229 | 2,234 | 363 | 588 | 358 | 356 |

The plain timer is as good as anything at low load, and would have passed a casual test. At 65% it takes
queueing for lateness and feeds itself: with one worker 4× slower it did 583 s of work against our 406.
Speeds alone handle a machine that is always slow, but learn too late for a spell. Projection alone is
nearly enough; speeds add 13% in the worst row and cost up to 7% in others. We keep them because machines
of unequal speed are the normal case, and hedging for them would use up the budget.

## On real processes

Eight workers and Q1 on 1 GB, from four clients at about 20 queries/s in all, on a busy 32-core AMD EPYC
VM (load average 52). The median wait was 59 ms. The worst extra wait was 48 to 117 ms over eight pauses
with SIGSTOP, and 70 and 80 ms over two kills. Without a fault the worst was 90 ms over the median.

`bench busy-hour --size 400MB --seconds 90 --fault kill-worker,pause-worker,kill-worker,pause-worker`, at a
load average near 80, gave worst extra waits of 334 and 472 ms for the kills and 213 and 185 ms for the
pauses. That is within the 1 s that we must meet, and three of the four miss the goal of 200 ms. That run
can't tell the fault from the host's noise.

It also hedged 13,517 tasks in 348 queries. On an oversubscribed host some worker always is late, so the
budget is spent all the time. We have not measured whether those hedges pay.

With 1,000 workers packed into four JVMs, and one coordinator, all had registered and answered a ping
after 19 s. Q1 on 3,905 chunks took 236 to 314 ms (medians of 20) at a load average above 150.

## What went wrong

- **Shortest work first, on each worker.** We ranked calls by their query's start plus ten times their
  estimated work. The estimates differ between workers, so the workers disagreed on the order, and every
  query waited for the worker that had put it last. Five equal queries averaged 209 ms, against about 140
  if served in turn. Estimates now count only below 5 ms and above 200 ms.
- **Tasks accepted on virtual threads.** In the 1,000-worker run, the first queries after an ingest failed
  with every copy silent for 5 s, while deletions of the ingest's drafts were timing out too. We took the
  cause to be carriers held by file work, and calls are now accepted on the network's thread. That run has
  not been repeated.

## Can the simulation fail?

We planted the obvious bug, letting a second result for a slot count toward the barrier. The first seed
caught it under `EveryQueryEnds`: the count stepped past the number of tasks and the superstep never ended.

## Busy is not slow

The simulation's workers never collect garbage or share cores. Real ones had 40 to 70 tasks a query hedged with
no fault. `bench busy-hour --trace` showed four causes, on 8 vCPUs of a shared AMD EPYC VM (family 26):

| Cause | Remedy |
|---|---|
| Waiting in a worker's line looked like slowness | Batches say whether the worker is busy or stalled. A sound worker is relieved only by an idle one |
| One pause inside a 1 ms task spoiled the learned speed, and so did tiny chunks. One of four equal workers got 51 tasks and another 212 | A geometric mean weighted by cost, and no action on differences under 15% |
| Full collections of 100 to 200 ms looked like silence | [A larger heap](giving-way.md), and patience that follows a worker's recent pauses |
| With 200 queries waiting, every call's batches and every query's lease renewals starved the workers | Calls vouch for one another, and renewals are paced. A replay at 10 queries/s then hedged 1% of its tasks, and left the tasks 74% of the CPU |

**A wrong guess: work stealing.** Traces showed workers idle for two thirds of a superstep, so we let any idle worker take
tasks from the end of another's call. Workers then did finish together. But we gave two coordinators of one cluster the
two policies, and sent each the same 93 queries in turn, at 1 GB a core:

| | Mean ms | p90 | Worst | Tasks hedged, of 61,998 |
|---|---|---|---|---|
| no relief of sound workers | 213 | 446 | 773 | 0 |
| eager relief | 217 | 474 | 949 | 3,719 |

With twice as many task threads as cores the means were 198 and 211 ms. The imbalance had come from the learned speeds, and
once they were mended there was nothing to gain. Relief now waits until a call looks set to take 2.25 times the median's time. In the simulation above that costs
the row of slow spells: 174 and 451 ms, against 149 and 360.

**Heavy queries are the p99.** A call with over 200 ms of work left used to yield to later ones. At 1 GB a core that is every
query that sets the p99, so the limit is now 1 s. This was reasoned, not measured apart.

## Relief, and a limit put back

`aLineOfQueriesOnHealthyWorkersIsHardlyHedged` allowed 0.2% of a simulated backlog's tasks to be hedged, and was loosened to 1% when
the scheduler reached 0.7%. By our reading the cause was the projection. A new call runs one task at once and then waits in line, so its "rate" was one task
for the whole wait, and it looked hopelessly late. The limit is 0.2% again, and counts relieved tasks as well: 16 of 25,600.

The wrong guess above was wrong for a reason that we had missed: the late worker was never told. It ran its tasks in order, so it got past
one that nobody could take only by redoing those that others had. And its last results waited up to 20 ms for a batch. `Relief` now projects from
the tasks' own times, and a hint makes the worker run the taken tasks last and report at once. We chose a hint over withdrawing the tasks since
it may be lost or late, and a helper that stalls costs nothing.

Simulated, by the command above. The lone queries are on 64 workers 2 ms apart, 40 tasks each, with speeds drawn anew for each query (σ = 0.2).

| ms | No relief | Idle helpers only | Any that is done |
|---|---|---|---|
| lone, tasks of 0.3 ms: p50 | 21 | 21 | 21 |
| lone, 1.2 ms | 78 | 59 | 59 |
| lone, 3 ms | 190 | 138 | 138 |
| 16 queries/s, spells of 10× slower: p99 | 1,126 | 455 | 358 |
| 16 queries/s, one worker 2× slower, speeds not learned: p99 | | 743 | 466 |
| 16 queries/s, all speeds change twice a second: p50, p99 | 151, 530 | | 76, 415 |

The extra work is 1% at most. A superstep under 20 ms gains nothing, since no batch has told of its progress.

- **Only when the coordinator is otherwise idle** was the first version. It left the row of spells at 1,146 ms.
- **Only idle helpers** was the second. Real traces then showed workers 2 s apart, the quick ones working ahead on later queries. Since
  every worker serves the oldest query first, a busy helper is as good as an idle one.
- **Sick is relative.** Real VMs differ by 2.6 times, so a usually slow one was often "3 times the median" and hedged. The test now allows for its learned speed.

## A short query that waited for everyone

A trace had a query whose first superstep needed 172 ms of CPU, and whose four workers ended it after 166, 2,290, 7,597 and 8,106 ms. A call's
work was estimated from its first task. When that task met the JIT or lost its core, 150 tasks looked like several seconds, the call yielded,
and since it then ran nothing the estimate was never corrected. It waited until the line was empty. The three worst waits of that run were all
of this kind. A call now yields only in proportion to the time that it has really had, past 0.5 s.

[Backups](the-last-worker.md) later took on the calls that relief has no batch to judge by.

## Rarer batches in a line of queries

To spare an overloaded coordinator, we tried asking for batches up to 80 ms apart once it ran over four queries. Relief then learned of a lagging
worker too late: with wandering speeds the simulated p99 was 413 ms, against 507 with no relief at all, and `HedgePolicyTest` failed. It was dropped.
Only calls that wait in line, and so have no progress to tell of, report less often.

## One policy

`Hedging`, `Relief` and `Backups` had three estimates of the time left, three ways to choose a helper and three loops in the scheduler. A rule about disks would have had to go into each.
There is now one ladder of lateness (on time, behind, slow, silent, lost, hopeless), one estimate, one choice and one loop. The signs by which a call counts as behind are the old ones: we merged
the machinery, and didn't find a single formula for the thresholds. The two budgets stay, so that relief can't spend what a failure needs.

| Simulated, ms | Three policies | One |
|---|---|---|
| hiccups: p50, p99 | 32, 61 | 30, 58 |
| lone queries, tasks of 1.2 ms: p50, p99 | 59, 61 | 59, 63 |
| 4 queries/s, p99: healthy; spells; wandering; pauses | 136; 151; 169; 137 | 136; 157; 163; 136 |
| 16 queries/s, likewise | 356; 356; 411; 356 | 362; 356; 413; 362 |

That was before the rules below, and before a helper's portion was counted in time rather than in its learned pace.

## Cold disks

A batch says whether its call's tasks spend most of their time waiting for the disk. `ColdDiskTest` simulates 16 workers of one thread, 256 tasks of 1 ms, and disks that take 10 ms a chunk in the mean and read eight ahead.
Each row turns one rule off. One seed, and none of it was timed on a real disk.

| Rule | Measure | With | Without |
|---|---|---|---|
| A call that is cold like most others is left alone | chunks read; wait in ms | 256; 219 | 290; 209 |
| unless its progress points past twice the median | wait with one disk 20 times slower | 202 | 391, by the time passed alone |
| A task that waits for the disk lends its thread to warm calls | a warm query of 18 ms behind two cold ones | 20 | 226 |
| While a version is being read from disk, a copy that hasn't run the chunk lately counts as 4 times slower | chunks read in ten queries, with wandering speeds and one worker away in each | 486 | 548 |

The first rule saves reads, and here costs 5% of the wait: simulated disks are independent, and a hedge costs the helper nothing else.

**A wrong guess:** that it is enough to prefer a warm copy when choosing among helpers. That read 562 chunks. The balancer is deterministic, so tasks went to the same places already. What helps is not to move a task for less than its reading costs.
A coordinator knows only where its own queries ran, and by chunk, not by column.
