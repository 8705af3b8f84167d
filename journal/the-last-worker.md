# The last worker, and the coordinator that carries an upload

## The problem

On 64 machines Q1 on 32 GB took 88 ms, of which its tasks, spread evenly, would fill 14. [The first runs](a-real-terabyte.md) blamed the
fan-out from a coordinator of 2 cores, without a profile. So each call was timed at both ends, on 64 VMs of 4 cores, 2 ms apart. Medians over 34 queries, in ms:

| | Median worker | 90th percentile | Last |
|---|---|---|---|
| the request has left the coordinator | 1.8 | 2.2 | 2.6 |
| from its arrival to the first task | 0.2 | 0.3 | 0.8 |
| from its arrival to the last result | 14 | 20 | 40 |
| its longest task (a usual one takes 2) | 4 | 9 | 27 |
| on the network, both ways | 6 | 8 | 18 |
| the coordinator has all its results | 21 | 26 | 57 |

**The guess was wrong.** Calling 64 workers takes 2 ms, and a first task, with its planning, under 1 ms more than the others. Two thirds of the superstep was the wait for one
worker. It had two causes:

- **A host that takes its VM's cores.** One worker was last in 75 of 120 supersteps. A bare loop on it stood still 98 times in 3 s, for 12% of the time, and on the others at most 4 times.
  Speeds are learned from a geometric mean of task times, which ignores pauses on purpose, so it kept 5 to 12 tasks, and any one of them was enough.
- **The collector.** A worker's heap had grown to 136 MB, of which 30 were live. G1 adapts the threshold for marking to leave room for the young generation, which was 80 MB, so it
  marked the heap about every two seconds, and each marking ended with a pause of 13 to 17 ms. Among 64 workers, some are always at it. The threshold is now fixed.

[Relief](hedging.md) missed both. It projects from a call's batches, the first comes after 20 ms, and a call that stands still looks on time until the next is overdue.

## Backups

Once three quarters of the calls have ended and one has taken 1.2 times the median's time, idle workers run all that it still owes. Its 25 chunks have other copies on about
16 workers, so that takes one task's time and a round trip. A worker that its backups beat counts as twice as slow in that query, so one that is beaten often gets little.

| Option | Verdict |
|---|---|
| Batches every 2 ms, for relief to go by | ten times the messages, and silence still tells nothing until it has lasted. Not built |
| Every task on two copies from the start | twice the work, and twice the page cache. Not built |
| Leave out the slowest machines | mends the first cause only. It now follows from the speeds |
| **Backups** | simulated, with four of 64 workers standing still for up to 60 ms in each query: a median of 32 ms against 67, for 4% more work |

On real machines, the same command before and after, but on other VMs and with quicker kernels. Median ms:

| | Wait | Superstep | Tasks ÷ cores | The rest of the superstep |
|---|---|---|---|---|
| Q1 before | 88 | 62 | 14 | 48 |
| Q1 after | 41 | 25 | 8 | 17 |
| Q4 before | 84 | 51 | 15 | 37 |
| Q4 after | 36 | 23 | 7 | 15 |

Backups and the collector's flag went in together, so we don't know each one's share. About 3 to 5% of the tasks are then sent twice.
In the busy hour on 16 machines, the same ones before and after, the median superstep fell from 47 to 39 ms. In the last runs, relief and backups together sent 15% of the hour's tasks twice, on workers that were mostly idle.

Three things went wrong on the way:

- **Retries looked overdue,** since they wait behind their worker's own tasks. After a loss only a call that lags by 40 ms is backed up.
- **A coordinator that is behind sees every call as overdue.** The first version waited only for half of the calls, and sent 16% of the busy hour's tasks twice. `bench full-size` at 20 queries/s
  sent 734,000. Hence the three quarters, and no backups in a backlog.
- **Merged outputs.** One task that was done elsewhere spoils its worker's merged output, and the rest run again in a second wave. Relief had been doing that to every large group query that we traced.
  Such a superstep is now helped only when a call lags.

## A fold's last pass

Q6 ends by reading the root's value. That pass went to every chunk with its boundaries, and took 20 to 28 ms for 0.6 ms of work a core. A sink that the plan confines to the
top of the document now goes only to the pieces there: one call, and 3 ms.

## The coordinator that carries an upload

With backups the busy hour's median fell from 88 to 64 ms, and its p99 *rose*, from 607 to 1,435. We suspected the backups. But one coordinator's twelve slowest queries of 75 took
0.6 to 6 s, and the other four's 0.08 to 0.7. It carried the re-ingest. In the next run another did, and was 1% idle: 30% the JVM, 48% the kernel and the network's tunnel, 20% taken by the host.
A fifth of all queries go to that coordinator, so it sets the p99, and how badly depends on which VM the upload happens to pick.

| Option | Verdict |
|---|---|
| Clients avoid a busy coordinator | an analyst asks once a minute, and has nothing to learn from |
| Redirect its queries | a round trip and a handshake more, from the machine that is slow |
| Thread priorities | most of the time isn't the JVM's, and virtual threads have none |
| **The upload gives way,** as it [does on workers](giving-way.md) | the body isn't read and no page is sent while a query is being answered there |

With the upload and *all* queries through one coordinator, at 1.5 a second on 12 GB, the median was 67 ms, the 90th percentile 120 and the worst 358, and the upload ran at 57 MB/s against about 70.
That was on other VMs. Such a query still takes about 20 ms longer to reach its handler than on an idle coordinator.

Giving way doesn't cover the catalog. When the leader moved to the machine that carried the upload, every coordinator's writes waited for its cores, and the median wait rose by about 50 ms.
Having the leader hand over, or pass its uploads on, is the next step.

## Fewer chunks

With the kernels two to five times quicker, the coordinator's time for each chunk showed at 1 GB a core. Chunks stayed at 16 MiB up to 256 GiB, so 64 machines had 16,641 of them and 4 had 1,041.
They now grow from 64 GiB on. Both cuts of 260 GB on one cluster, median ms:

| Chunks | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 |
|---|---|---|---|---|---|---|
| 16,641, before | 113 | 76 | 108 | 90 | 213 | 400 |
| 4,481 | 98 | 55 | 66 | 51 | 146 | 420 |
| 16,641, afterwards | 119 | 91 | 103 | 64 | 160 | 401 |

Q6 loses 5%, probably since a task now takes about 19 ms and the last one shows. Bundles would have spared only the scheduler's part, and neither the messages' nor the driver's.
Q5 has two passes over all chunks, and its texts cost 41 ms a GB on the 16 GB document against 62 on the 32 GB one, on the same four workers. So a part of its ratio of 1.94 is not the cluster's.

## A thousand workers

A rehearsal on 4fe46c38 had Q1 to Q4 at 89 to 104 ms, and 117 to 128 with a profiler on the coordinator. Its first Q1 took 51 s and its first Q3 90. Q3's tasks would fill 21 ms of its 63 ms superstep.
The coordinator spent 58 ms of CPU a query on its network threads, and 14 on the query's own, with no method above 7%. Calling only enough workers to cover the chunks might save two fifths of that. It wasn't built,
since it helps only where a call costs more than its tasks.

## The runs in the manual

| Figures | Build |
|---|---|
| 4, 16 and 64 machines, depth, cold disks | ed0f3b25; the uploads to 64 machines with the larger chunks |
| the busy hour, the terabyte, 1,000 workers | ba09b04a. The busy hour's documents were stored by bdff71f8, on which a first run of 60 s had a p99 of 175 ms |
| many keys | 228516c1. On c962dc40, `medians-by-author` had run out of heap |
| rows, and the chain on small heaps | c962dc40 |

Up to five clusters ran at once, and may have shared servers.
