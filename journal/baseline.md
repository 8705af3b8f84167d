# The baseline

The baseline is commit `d3f42dfd1d1f05dd85eab20a46d5aefb3b22f3cd`: the first with the whole main job, its manual
and its journal. Later commits are compared with it by `./spinecut bench`, whose flags stay as they are.

The first run at 20 GB was on `e0f316b`, which lacks the journal and runs these queries the same way:

```sh
./spinecut bench shapes --workers 64 --size 20GB --shapes balanced,chain,caterpillar \
  --queries Q1,Q2,Q3,Q4,Q5 --warmups 5
```

That is 64 workers with 256 MB heaps on one 32-core AMD EPYC VM, which other work kept at a load average
of 45 to 200. So the times are upper bounds, and only the ratios mean much. Every answer equalled the
sequential evaluator's.

| Document | Nodes, with attributes | Depth | Chunks | Stored |
|---|---|---|---|---|
| balanced | 3,043,664,787 | 17 | 3,241 | 15.3% |
| chain | 2,598,954,675 | 1,299,477,337 | 3,241 | 13.1% |
| caterpillar | 2,986,671,317 | 497,778,554 | 3,240 | 15.0% |

| Median ms of 7 (summary bytes a chunk) | Q1 | Q2 | Q3 | Q4 | Q5 |
|---|---|---|---|---|---|
| balanced | 565 (31) | 359 (32) | 818 (44) | 251 (34) | 1,222 (62) |
| chain | 418 (28) | 287 (29) | 705 (43) | 204 (29) | 1,016 (60) |
| caterpillar | 425 (38) | 310 (40) | 847 (57) | 228 (40) | 1,310 (81) |

The worst deep shape took 1.07 times the balanced time. Counting all 32 cores as ours, Q1, Q2 and Q4 ran at
168 to 409 million nodes a second a core, and Q3 at 110 to 116, short of the 150 that we wanted by then. The same run on a quieter host and a
later commit gave Q3 313 to 347 (below); we didn't separate the
load's share of that from the kernels'.

The very first query took 14 s, and the first of other classes up to 5.7 s: 64 JVMs were compiling the same
loops at once on a host with no core to spare. [docs/reference/performance.md](../docs/reference/performance.md) and
[docs/reference/scaling.md](../docs/reference/scaling.md) have figures from quiet machines.

## That later run

`./spinecut bench shapes --workers 64 --size 20GB --shapes balanced,chain,caterpillar --queries
Q1,Q2,Q3,Q4,Q5,Q6 --warmups 4`, on a 32-vCPU VM, with other work running, and commit 728d6e0. Each worker has a
256 MB heap. A cell is the median wait of 7 in ms, and in brackets million nodes/s a core. Attributes count as
nodes, so elements are half as many.

| Document | Depth | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 |
|---|---|---|---|---|---|---|---|
| balanced | 17 | 237 (402) | 152 (624) | 274 (347) | 130 (732) | 367 (259) | 466 (204) |
| chain | 1.3 billion | 188 (433) | 118 (689) | 259 (313) | 112 (727) | 330 (246) | 475 (171) |
| caterpillar | 498 million | 193 (483) | 126 (741) | 273 (342) | 121 (769) | 415 (225) | 447 (209) |

The worst timed query took 603 ms, and the worst first query of a class 2.0 s. Summaries took 28 to 165 bytes a chunk.
