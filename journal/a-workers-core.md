# Where a worker's core goes

## The questions, which only real machines answer

On [30 workers of one core](the-main-number-unseen.md) the busy hour's forms cost several times their task time in one warm process, and the cluster was saturated.

1. What takes the rest of a worker's core? One host can't say: its workers share a page cache that holds everything, and it has no network and no disk waits. 30 machines are the target's size, and the smallest with its data a worker and its calls a query.
2. Does any form get slower on 240 machines, and does growing from 30 stall queries? [The shuffle](one-shuffle.md) has only been counted at that size, never timed.

This file answers the first, and [another](240-machines.md) the second.

## Method

30 VMs of one core and 4 GB (AMD EPYC, family 25), 2 ms apart through tunnels that use that core. Their speeds differ twofold, and their hosts stole 0 to 34% of the time. Five catalog machines of 2 cores.
`bench busy-hour --sets 3,4,5 --seed 23 --size 30GB`, with every answer checked. Profiles are of sets 3 and 4 alone (`--document`), by async-profiler on four workers, beside `/proc`'s times for each thread.
To compare settings without a new warm-up, a scratch build read them from a file. Those comparisons have two or three queries a cell and differ by a fifth from run to run, so only large effects count.

## The roofline

A query of this mix meets 22 GB in the mean, so four a second on 30 cores leave **340 ms of a core for each GB**, at full load. It cost 463. For a p99 of 250 ms, a form that is 1% of the queries on the largest document
may cost about 200 ms a GB on an idle cluster, and half of that under load. `largest-servers` is 3% of them, and cost 2,000. So no scheduler reaches the target: the p99 is what the heaviest shuffles cost.

| A saturated core, at c9469320 | % |
|---|---|
| task threads | 40 |
| the tunnel, the kernel and the VM's own agents | 17 |
| stolen by the host | 10 |
| C2, two minutes after the forms were first seen | 9 |
| gRPC and TLS | 7 |
| reading ahead | 6 |
| serving runs, batches, the scrub, the collector and the rest | 11 |

So a task's time is 2.5 times its CPU, which is most of the gap to one warm process. In a shuffle, moving rows takes twice the CPU of the tasks: `largest-servers` sent 80 MB from every worker, at about 9 ns a byte and 0.3 ms a call.

**Wrong guesses.** That kernels were stuck in C1: it and the interpreter had 4% of the tasks' samples. That planning on workers mattered: 0.2%. That 1,560 tasks a query were too many: opening chunks and sending results took 0.6%.

## Light queries

Look-ups waited 0.9 s in the median. A worker served the oldest query first, and a second long task took the only spare thread. `HedgePolicyTest.printMixedCosts` simulates costs that spread as these do. Waits in ms, p50 and p99:

| A call passes older ones | Load 0.2 | 0.5 | 0.8 |
|---|---|---|---|
| with 5 ms left, as before | 38, 685 | 161, 2,130 | 456, 3,683 |
| with a quarter as much left as they | 34, 694 | 107, 2,493 | 229, 5,581 |
| with a sixteenth | 38, 684 | 151, 2,199 | 387, 4,220 |
| with 60 ms left | 37, 699 | 95, 2,239 | 180, 4,235 |
| with 30 ms left | 34, 701 | 100, 2,185 | 272, 3,951 |
| **if all of it is under 30 ms, judged without its first task** | 30, 684 | 109, 2,141 | 333, 3,705 |

We expected least-work-first to help both figures, as the costs have a heavy tail. It buys the median with the p99, which is the heavy queries' wait. Going by what is left also made workers disagree on the order, and
two tests failed for the hedges and delays that followed. The last row takes a fifth to a third off the median for under 1% of the p99. Up to three spare threads now serve short calls beside long tasks.

## What each change gained

| Change | By itself |
|---|---|
| A task that waits for rows lends its core to **one** more | `largest-servers` with a hop: 2,727 ms to 2,254. Cores had been idle for a third of a lone shuffle |
| To three more | 2,324 with a hop. Without one, 2,868 to 3,473: holders' lines grew until they were taken for lost. Rejected |
| One ping that may take all of the patience, in place of two of half each | a holder that answered every ping in 200 ms had counted as silent for 300. Not timed apart |
| A reply is sent from the network's thread, in one write | 5,080 to 4,029 and 2,721 to 2,853, so nothing that we could tell |
| A young generation of at least 128 MB; now 12 to 20% of the heap | pauses of ten workers against ten others in the same shuffles: 1,960 ms each to 960, in 180 collections against 80. To meet its goal G1 had collected every 16 MB. That group had huge pages too |
| The serial collector | 750 ms, but single pauses up to 420. Rejected |
| No unloading of classes in concurrent marking | each marking had ended with a pause of 60 to 220 ms |
| Pages stay trusted until 64 MB have been read; plans keep their arrays | asking the kernel had been 3% of the JVM's samples, and those arrays a fifth of its allocations. Not timed apart |
| Lower priority for task threads | 4,875 to 4,148 and 4,332 to 3,340, but only beside the rejected setting. Worth another try |
| Lower priority for C2; backups of merged calls; relief 25 ms sooner | none, on five light forms of 25 to 70 ms |
| No relief | 0 to 20% slower on those |

Tasks that overlap now share their thread's time in `taskMillis`. Before, each counted all of it, so under load the figure is somewhat lower for the same work.

## Cold disks

With disks capped at 250 MiB/s and 3,000 IOPS, at c9469320. Every worker dropped its chunks from the page cache before each query. Medians of two or three, whose answers were only compared with each other:

| Form | Wait ms | MB read |
|---|---|---|
| look-ups in `discogs` and `changesets` | 83, 133 | 49, 68 |
| five filters and counts | 87 to 200 | 98 to 346 |
| two ancestor forms on `traces` | 202, 240 | 173, 480 |
| `mastodon/an-account` | **711** | 1,096 |
| `mastodon/replies-to-an-account`, a semi-join | 905 | 1,222 |

The target of 300 ms is missed by `an-account`: 37 MB a worker take 140 ms at the disk's best, and it made two passes.

## The same hour again

The question for a second cluster of 30: with these changes and the engine's, does it carry four queries a second, and with what p99?
The same 593 queries in 150 s, with an ingest and no joins; all answers were right.

| | p50 ms | p90 | p99 | Task ms a GB | Tasks hedged | Read from disk, GB | Ingest MB/s |
|---|---|---|---|---|---|---|---|
| the first run | 1,646 | 12,256 | 23,151 | 463 | 104,590 | 47 | 45 |
| this one | 227 | 1,046 | **4,781** | 160 | 32,312 | 22 | 92 |

It now carries the load, and misses the target 19 times over. **This doesn't say what gained what.** The engine had changed much, and these VMs were of family 26, which is faster than those that we profiled.
Alone, once each, `common-track-titles` still took 2.9 s, `largest-servers` 1.3, `reviewers` 0.9 and six joins 1.1 to 4.0. So the next step is still a shuffled key's cost.
