# A real terabyte, and what grows with the cluster

The largest document yet stored had 100 GB, and some queries got slower from 64 to 256 cores. These runs were
made on build 925df0a with `bench shapes`, on virtual machines of 4 cores and 16 GB, at least 3 ms apart, with five
catalog machines of 2 cores. The document is a chain 300 million deep, repeated to size. Caches were warm, every
answer was checked, and each line is one run. Figures are median waits in ms.

## Getting the bytes in

One uploader would need hours. The generator seeks, so each worker's machine makes one part of 64 and sends it to
its own node (`--ingest-only --part K`), and the driver works out the answers range by range meanwhile. The
terabyte was stored within six minutes, at 12.9% of its size, in 17,537 chunks. The 260 GB run was the rehearsal.

## What was measured

| Workers | Size | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 |
|---|---|---|---|---|---|---|---|
| 4 | 16 GB | 213 | 164 | 304 | 232 | 411 | 742 |
| 16 | 65 GB | 171 | 132 | 277 | 214 | 441 | 657 |
| 64 | 260 GB | 227 | 171 | 311 | 243 | 402 | 690 |
| 4 | 32 GB | 217 | 197 | 382 | 314 | 489 | 815 |
| 16 | 32 GB | 90 | 78 | 137 | 96 | 169 | 230 |
| 64 | 32 GB | 101 | 94 | 98 | 79 | 127 | 172 |
| 64 | 1 TB | 466 | 360 | 832 | 618 | 1,001 | 1,617 |
| 62, two just destroyed | 1 TB | 531 | 454 | 937 | 683 | | |

A query on 201 nodes took 28 to 33 ms on 4, 16 and 64 workers alike.

## What the figures say

- **At 1 GB a core the wait doesn't grow with the cluster:** 64 workers take 0.93 to 1.07 of what 4 do.
- **The 16 GB line is suspect as a base.** Four workers took about as long on 32 GB as on 16. The smaller document
  was asked first, on nodes a few minutes old, so the JIT is the likely cause. All three lines at 1 GB a core were
  taken in that state, so they compare with each other, but warm nodes may give another ratio.
- **Speed-up on 32 GB is poor,** 4.8 times from 4 to 64 workers on Q6, and Q1 and Q2 are slower on 64 than on 16.
  Taking the 4-worker line as pure work, 64 workers need 12 ms for Q1 and 49 for Q6. So about 60 to 90 ms go
  elsewhere, beyond the tiny query's 30. A tiny document calls one worker, and this one calls 64 in each superstep
  from a coordinator with 2 cores. That is the suspect; it was not profiled. [It was wrong](the-last-worker.md).
- **The terabyte is bound by the kernels.** It has 4 GB a core, and Q1 runs at 1.1 billion nodes a second a core.
  To reach 300 ms, Q3 must get 2.8 times quicker. The plain shapes have no fields to fold and no labels to skip, so
  chunk format 3 gains them nothing; [row-order.md](row-order.md) has the design that would.
- **Two lost machines cost 11 to 26%** once their copies' pages were read, and the first query took 1.2 s.

Not run: 256 machines, 1,000 workers, a cold disk, and a realistic document at this size.
