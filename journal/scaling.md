# Following the bottleneck

**What we meant to measure, and didn't.** The plan was 4, 16 and 64 machines, 256 cores, and 1,000 workers
on 32 hosts with two of them destroyed. The scripts were rehearsed on one host, following
docs/deployment.md without systemd, the `spinecut` user or TLS on the API. Then no machines could be had: a
request for 256 was turned down, and so was one for 94 ten minutes later. So the speed-up, 64-machine,
1,000-worker and host-loss targets are **unmeasured**, and the deployment guide has not been followed on real machines.

Everything here ran on a 32-core AMD EPYC VM, at a load average that fell from about 140 to about 45 between the
first run and the last. That alone may explain much of any gain in time, so trust the profiles more.

## Full size without the data

A 4 TB document is 59,605 chunks of 64 MB. Rather than invent manifests, we cut a 120 MB document into
2 KB chunks. The real planner then makes a skeleton of the right size, real tasks give outputs that can be
recorded and replayed, and the answers can be checked. `bench full-size` is that.

**A wrong guess.** We expected manifests and skeleton solving to be the limit. A manifest is 1.3 MB, and
`Solver` had under 7% of the samples. The limit was bookkeeping: for each chunk, and for each open call.

| Step, on 1,000 workers | Q1 alone, ms (driver) | Q6 alone | 120 queries at 20 a second | Largest shares of the profile |
|---|---|---|---|---|
| as found | 362 (157) | 829 (383) | cut off, with the whole run, at 170 s | `tick` 26%, reading and solving 20%, `received` 14%, `start` 12%, inputs 9% |
| 1 and 2 | 223 (67) | 615 (246) | cut off at 150 s | `tick` 30%, of which `hedge` 14 |
| and 3 | 190 (60) | 587 (232) | all right, p50 10.9 s (22.5 s in a second run); the whole run took under 2 minutes | not profiled |

1. **Work that no query changes.** Each query rebuilt every piece's origin and every chunk's list of pieces,
   and wrote them a byte at a time through a locked stream. They are now encoded once for a version
   (`Places`). Holders are looked up by group, outside the scheduler's lock.
2. **Signs of life that grow with the backlog.** Every open call sent a batch each 20 ms and was judged each
   5 ms. With 64 queries on 1,000 workers that asks for 3.2 million batches a second, so falling behind made more work.
   Batches are now spaced to total about 25,000 a second, and judged as rarely. The price: on 1,000 workers a
   paused one is noticed after 160 ms, not 100, and after 1.6 s under the deepest backlog.
3. **Hedging against its own lag.** That moved the time into `hedge`: a coordinator that is behind sees
   every call as slow or silent. It now hedges no slow call past 4,000 open ones, and waits out a silence
   of most of a large superstep's calls. The overloaded run then ended, but it still hedged 458,000 tasks,
   and even at 4 queries/s 62,000, with no fault at all. That is not solved.

## Where it is now

One coordinator spends 280 to 440 ms of CPU on a full-size query, about half of it under the scheduler's
lock. It keeps up with 4 queries/s and not with 20. More coordinators divide the load, but not the 150 to
200 ms that one pass over 60,000 chunks takes, which is as long as the modelled work of Q1 to Q4.

Not tried, in the order we would:

- **Schedule placement groups, not chunks.** There are 8 for each worker, so 4,000 tasks in place of 60,000
  on 500 machines. It needs no change of format.
- **Larger chunks on large workers.** The 64 MB cap is there for 256 MB heaps.
- **Combining on the workers** needs neighbouring chunks on one worker, which placement avoids on purpose.

The simulation leaves out gRPC and the healer. The healer surveys every group each 5 s, and there would be 320,000
of them. We expect that to be the next limit, and have not measured it.

## The model

It was meant to be fitted on 4 machines and checked on 16, 64 and 256 cores. It was fitted on 4 workers and
checked on 8, on the same busy host: 35 of 36 runs within 25%. The tiny documents that fix the overhead ran on both
sizes, so only the sharing of the work is really tested.

The fit also shows how little that is worth. The cost of a worker in a pass came out at 1.9 ms, which on 1,000
workers would be 1.9 s; [hedging](hedging.md) measured 236 to 314 ms for a whole query on that many. The slope is
contention for cores. We left the fit alone and print the extrapolation for an assumed 0.1 ms beside it. The busy-hour p99 at
full size is 1.2 s with that and 3.9 s with the fit, so the model does not settle whether the 2 s target is met.
One result holds under both: 20 queries/s on these documents is 2.5 times what 8,000 cores can do.
