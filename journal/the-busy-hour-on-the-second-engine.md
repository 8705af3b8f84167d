# The busy hour on the second engine, on separate machines

Sixteen workers of 2 cores and 8 GB, five catalog machines of 2 cores that also coordinate, 2 ms apart. Eight
realistic documents of 121 GB in all, the largest at 1 GB a core, with a re-ingest running. Every answer was right
and none was refused. Waits are in ms, and text searches are counted apart.

| Build | Run | Queries | p50 | p90 | p99 | Worst | Text p99 | Re-ingest MB/s |
|---|---|---|---|---|---|---|---|---|
| b1e3bc8 | 90 s | 382 | 101 | 207 | 1,001 | 2,766 | 369 | 136 |
| b1e3bc8 | 40 s | | 47 | | 525 | | | none |
| 125b3de | 90 s | 338 | 61 | 137 | 402 | 1,053 | 207 | 61 |
| 125b3de | 60 s | 218 | 58 | 124 | 303 | 709 | 225 | 60 |
| 125b3de | then 20 more a second for 30 s | 744 | | | 401 | | | 60 |
| 125b3de | 75 s, a worker paused for 8 s and another's power cut | 280 | 62 | 210 | 465 | 599 | 399 | 140 |

## What the first run showed

Task time was already a tenth of the release's, and the p99 still missed by a factor of two. We expected the text
searches or the six-superstep forms. It was neither: every wait over 504 ms was C4 or C7, which group 200,000 keys.
Their partial results were 30 MB, merged on one thread of a coordinator whose JIT had never seen many groups.
[grouping.md](grouping.md) has the two changes that followed: merging in the order of slots, and rehearsing groups in
the warm-up.

## How far the later runs can be trusted

- The two builds differ in seed, machines and the re-ingest's speed, so the step from 1,001 to 402 is not the gain
  of those two changes alone.
- In a run this short the p99 is the third or fourth slowest query. C7 still takes 0.5 to 1.1 s and C4 up to 0.55 s.
  Together they are about 1.5% of the queries, so an hour's p99 lies among them, and may be on either side of 500 ms.
- A second driver ran for a few seconds during the 90 s run by mistake. It used the driver's cores and sent no query.
- The worst wait while a worker was paused was 599 ms, on a form whose median is about 50. That one query's extra
  wait is over the 500 allowed. After the power cut the worst was 330.

## What would move it next

Spread evenly over the 32 cores, the median query's tasks would fill 18% of its wait, so cheaper kernels alone won't
reach 100 ms. In order:
merge groups on the workers by hash, cut the fixed cost of calling every worker in each superstep
([a-real-terabyte.md](a-real-terabyte.md)), and only then the kernels.
