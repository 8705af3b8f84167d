# Making ingest give way to queries

All runs are of `bench busy-hour` on 8 vCPUs of a shared AMD EPYC VM (family 26), with a load average of 30
to 160 on the other 24. The same work took up to twice the CPU time from one run to the next, and the kernels
changed meanwhile. So single runs show large effects only.

## The problem

Tokenizing ran at niceness 10, and yet an ingest tripled the median wait at `--size 1GB` (228 against 80 ms).
CPU seconds by thread name, out of 240, said why:

| Tokenize and seal | Workers' transfers | Coordinator's transfers | JIT | Workers' collector | Tasks |
|---|---|---|---|---|---|
| 57 | 48 | 28 | 33 | 11 | 36 |

Niceness reached a third of the ingest. And `up` starts each node in a session of its own, which Linux
may schedule as a group, so there it counts only within one process.

## What we tried

| Step | What it gave |
|---|---|
| `SCHED_IDLE` for ingest | Not built. It misses the transfers too, and a starved thread holds up its JVM's safepoints |
| Pause ingest while tasks fill the worker's threads | Alone, nothing measurable. A worker that ended its share resumed at once, and took cores from the others |
| Let the pause linger, up to 60 ms | A `perf` timeline shows ingest gone 20 to 60 ms into a query. The median stayed near 200 ms |
| G1 in 256 MiB | Pauses of 10 to 60 ms in place of 100 to 200, for twice the collector's CPU. Median 205 against 201 ms |
| ZGC in 1 GiB | Median 186 ms, and 1.9 GB resident a worker |
| Serial, 512 MiB a thread, growing to four times what is live | Full collections a worker fell from over 22 to 3, hedges from 4,821 to 1,429, the median from 119 to 100 ms and the p99 from 360 to 338. The ingest rose from 220 to 272 MB/s |

We kept the lingering pause and the larger heap. Between the fourth row and the last, cheaper kernels and cheaper
transfers took the median from 200 to 119 ms, so the pause's own share of the gain is not known.

Under a load that never lets up, ingest first ran for a fifth of the time. At 1 GB a core that let 75 MB/s through,
tasks got 37% of the CPU, and the p99 was 71 s. Without the ingest, tasks got 74% under a heavier load. The share is now a tenth.

Starting all nodes in one session, so that niceness counts between them, changed nothing in one pair of runs on new
nodes: tasks got 49 CPU seconds of 160, against 48. The JIT took 50 in both, which is why new nodes fall behind.
They do share one now: Linux gives each session an equal share, so a coordinator's one compiler thread outweighed each of a worker's two task threads.
That was reasoned, and not measured apart.

## A bug that it uncovered

Slices could take a third of the heap and idle buffers a quarter, which together is more than a query may find in the old
generation. Three of 495 ordinary queries were refused for good as too large: see
[running out of heap](running-out-of-heap.md).

What the JIT took, and how that was cut, is in [the JIT](the-jit.md).
