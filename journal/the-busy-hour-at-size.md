# The busy hour at 1 GB a core

## The problem

At the target's size the p99 was 22 to 66 s. A query's tasks took about 1.6 CPU seconds, and four a second filled 8 cores.
[Ints](ints-and-caterpillars.md), [a cheaper JIT](the-jit.md) and [relief](hedging.md) were each measured alone. This is what they came to together.
The runs are in [performance](first-engine-performance.md#the-busy-hour).

## A wrong guess: that one good run settled it

The first run gave 647 ms, on a host with a load average of 80, and we took a quiet host to be better still. Ninety minutes later, with
the host otherwise idle, it was 15 s. We suspected our own commits in between. The old and new builds then ran `bench matrix` side by side, and both
were as slow: the server's other VMs decide a vCPU's speed, and we see nothing of them, not even stolen time. So every run is now reported with its tasks' mean time.
Nine runs on two hosts fall on one curve against that, and it crosses 1 s at about one CPU second a query.

## A cache that dropped the newest plan

In a burst, Q6 cost twice its calm price. Its second pass usually takes 50 ms in all, since each worker keeps the first pass's tile summaries. In 38 of 56 queries it
took 0.5 to 4 s. It happened in the calm too, whenever over 128 queries had run in 30 s.

The plans were in a Caffeine cache of 128. Caffeine admits a new entry only if it has been used more often than the one that it would push out, and
a finished query's entry has been used once a task. So the cache kept the dead and dropped the living. `RecentlyUsed` evicts by age instead, and each
task renews its plan. In the next burst, 2 of 62 second passes took over 0.25 s.

| Option | Verdict |
|---|---|
| A larger cache | the same fault at a higher rate |
| Tell workers when a query ends | one more message to every worker, and it may be lost |
| Guava's LRU cache | a second cache library for one use |
| Caffeine's order of access, trimmed by us | chosen |

## Where a worker's time goes

One worker for 45 s at 4 queries/s: tasks 61%, and the rest almost all the re-ingest, in time that queries left free. Of the tasks' time:

| Share | What |
|---|---|
| 10% | the fold's generated loops |
| 11% | fetching and checking a tile's sections |
| 9% | moving bits between rows and parentheses |
| 8% | scans over parentheses |
| 5% | unpacking and comparing bit planes |
| the rest | no method much over 5% |

## Is it AVX2?

The slower host has no AVX-512, so we held the faster one to AVX2, side by side with itself. Most cells of Q1 to Q6 moved by under a third, and text search by
60 to 105%. The slower host needs about 2.2 times the CPU, so kernels for AVX2 would not have closed the gap, and we wrote none.

## What is left

- Five catalog JVMs on the same 8 cores took 82 CPU s beside the workers' 692 in a warm run, and 298 beside 983 in a new one. Real machines give them their own cores.
- JSON costs about three times XML a byte, since every field is a row. Storing scalar members as columns is the one large step that we know of, and it changes the chunk format.
