# What a query waits for besides its tasks

## The problem

On [30 workers of one core](where-the-time-goes-with-projections.md) the typical query waited 131 ms for 29 ms of work, a build overloaded the cluster, and there were 49,969 hedges without a fault.
The logs of that table's run 4, read call by call, say more. Times are in ms, for `certificates/of-a-domain`, which has 64 tasks a worker:

| | Median | 75% | 90% | 97% |
|---|---|---|---|---|
| a call's CPU time | 5.0 | 5.9 | 6.9 | 8.6 |
| without its core, within a task | 0.3 | 2.3 | 7.4 | 17 |
| in line | 0.8 | 4.2 | 18 | 72 |
| on the network and the coordinator | 4.7 | 10 | 22 | 69 |
| the whole pass | 34 | 71 | 137 | 286 |

A pass ends with the last of 30 calls, so its median is made of the last column. Its fixed cost on a worker is small: a helper's call took about 1.7 ms, and a task 0.07.
Nothing here points to a tree of workers, which would add a hop to that fourth row, so we built none.

**None of the changes below has been timed on 30 machines by itself.** Simulated figures are by `HedgePolicyTest` and `SchedulerTest`. With background work and preemption, among many other changes, that form's time in line was 11 ms at 90% and 35 at 97% on another 30 machines. Its pass took 91 ms at 90%, and 39 at the median, which is no gain. The others are of three workers pinned to a core each, on a busy host that stole 15% of the time.

## Background work

| Option | Verdict |
|---|---|
| A larger setback in the same queue | Fair shares come before it, and a task of a second still holds the thread |
| Threads with a high niceness | They start other threads, which inherit it for good. Other processes on the host could starve them |
| **A pool of their own, which pauses wherever a task polls for cancellation** | Chosen. It uses the `RightOfWay` that ingests had, and so gets a tenth of the time under steady load |

A query of 17 to 31 ms alone took 17 to 19 beside builds, in medians of six. Those builds were short, and we didn't run the old code there.
A paused task may hold a lock that a query needs, such as the heap's. So it goes on whenever no query's thread is runnable, which is looked at every 20 ms.

A tokenizer had given way only when it wrote a tile. It now does at each review of its buffer and each section of a tile. We didn't time that.

## The order of calls

A light call used to run *beside* a long task, up to four on one core. It now preempts it. Simulated, with costs that spread as analysts' do; p50, p90 and p99:

| A query yields past | Load 0.25 | Load 0.5 |
|---|---|---|
| never, without preemption | 40, 231, 880 | 111, 909, 2,276 |
| at once, by ten times the work left in its pass | 36, 216, 910 | 88, 555, 2,663 |
| 1 s in all its passes | 39, 234, 904 | 111, 705, 2,889 |
| **0.3 s** | 38, 217, 909 | 102, 539, 2,916 |
| 0.15 s | 37, 214, 918 | 89, 539, 2,946 |
| 0.06 s | 36, 215, 915 | 81, 554, 2,907 |

**A wrong guess:** that shortest-first would move the p99. As [before](a-workers-core.md#light-queries), it buys the p90 with the p99, which is the dearest queries' own time.
We took 0.3 s because a query that needs more can't meet the target in any order, and shouldn't make others miss it. That costs such queries 3% at a load of 0.25, and 28% at 0.5.

Yielding at once also made workers disagree: five equal queries averaged 236 ms, where the test allows 187, and a line of them had 1,926 tasks sent twice, where it allows 51.
Preempting tasks of 1 ms raised the median of equal queries from 74 to 87 ms, and of 5 ms to 79. Tasks under 4 ms are now waited for.

A call was light only if its mean task so far said so. One slow first task, or one pause, put it behind all older calls, where nothing could correct the estimate. Among 30 workers one nearly always meets that.
A call of 32 tasks a thread or more now gets a second task, and is light for up to 30 ms if its *quickest* turn points to under 10.
For all calls and with no margin, workers disagreed about queries of 48 ms, and five simulated tests failed. With 20 tasks and the margin, one still did.
Those tests' calls are mostly of 16 tasks, so they now say little about this rule, and its gain is only reasoned.

## Why a projection's tasks cost more on a cluster

`patents/most-cited` on its projection has 16 tasks a worker. On a pinned worker, a call's CPU time was 20 to 60 ms in the first queries, and 15 to 30 after a hundred. In the first ones it also lost its core for about half as long again,
which `taskMillis` includes. Each worker compiles a new form's code for itself, on the core that runs the tasks, and a cluster's form is asked 15 times in a run, where one process has run it thousands of times.

So the optimizing compiler of a worker with up to three cores gets niceness 10 once the warm-up is over. Three new workers served the same queries of 30 new forms, each with another niceness, which moved between the cores from run to run. Task ms, with the time without the core:

| Niceness | Each form twice, alone | The same again | Nine queries a second |
|---|---|---|---|
| 0 | 5.4 | 3.3 | 2.4 |
| 5 | 3.7 | 2.7 | 7.5 |
| **10** | 3.1 | 2.1 | 1.2 |

Faster workers were given more tasks, so the mixes differ, most in the last column, whose 7.5 we can't explain. Projections were being built unasked.
[We had feared](the-jit.md#priority) that a kernel would stay slow on a full core. It now gets a tenth of that core, and we haven't tested minutes of full load.

## Hedges

Of run 4's 53,634 hedges, 24,126 were in passes under 100 ms, too short for silence. They were relief of a call that had returned nothing yet, which is counted as a hedge. We tried counting it so only if the worker had said nothing, but a stuck call then looked like one in line.
Relief itself stays. It added about 9% to the CPU time of `certificates/look-alike-names`, on cores that were idle.

Hedges for silence do feed on starved workers. Simulated: 48 workers that each stand still for up to 0.8 s at a time, and 4,800 tasks.

| | Hedged | Relieved | Work, s | Wait, s |
|---|---|---|---|---|
| no hedging | 0 | 0 | 291 | 38.8 |
| before | 2,318 | 818 | 429 | 32.8 |
| **silence counts only past twice the median worker's recent pauses,** up to 0.8 s | 585 | 1,616 | 396 | 31.5 |

No query of run 4 ran on two coordinators. Reads of manifests and the rounds of `nest` now hedge through `Race`, as copies did.

## Recording and HTTP

| Medians, ms | Least 2% | Median | 90% |
|---|---|---|---|
| the record, on the catalog's leader | 3 | 5 | 8 |
| on other coordinators | 5 to 6 | 8 to 10 | 13 to 17 |
| the rest, up to the benchmark's clock | 5 | 7 to 12 | 24 to 41 |

The record is its two round trips and a sync, and an answer can't be shown before it. The rest had a median of 7 ms in some spells and 24 in another.
It includes the benchmark's own check of the answer, on a machine that was generating the ingest and had 13% of its time stolen. We changed nothing here.

## A rush

See [the bug](bugs/growth-03-a-rush-stalls-a-quiet-user.md).
