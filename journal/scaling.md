# Following the bottleneck

[The first engine's figures](first-engine-scaling.md) are on another page. This page has what limited them, in the order that we found it.

## Full size without the data

A 4 TB document is 59,605 chunks of 64 MB. Rather than invent manifests, we cut a 120 MB document into
2 KB chunks. The real planner then makes a skeleton of the right size, real tasks give outputs that can be
recorded and replayed, and the answers can be checked. `bench full-size` is that. Steps 1 to 3 ran on a
32-core VM at a load average that fell from about 140 to about 45, so trust their profiles more than their times.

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
   and even at 4 queries/s 62,000, with no fault at all. Step 4 found why.

4. **Setting up under the lock.** On a quiet 8-core VM with 500 workers, 20 queries/s had a p50 of 4.7 s and 319,000
   hedges. The profile was flat, about 0.4 µs a chunk at each of eight places, nearly all of it cache misses. But 30% was under
   the scheduler's lock, and while one query built and balanced 60,000 slots no other query's results were read. They then looked
   late. `Assignment` now does that outside the lock. A first pass's inputs are the same for every query, so they are kept,
   and outputs cross to the query's thread in batches. On two shared cores, one run each:

   | | p50 ms at 4 queries/s | at 8 | hedged at 4 | CPU ms a query at 8 |
   |---|---|---|---|---|
   | before | 343 | 1,849 | 35,316 | 288 |
   | after | 209 | 520 | 2,992 | 188 |

   We did not build scheduling by placement group. A worker leads only 8 groups, too few to share out among machines that differ
   threefold, and the driver's and the protocol's objects for each chunk would remain.

5. **Sending from several threads didn't help.** One thread builds and starts a pass's 500 calls, which had 16% of the samples.
   With a parallel stream, on one 8-core VM and alternating twice, Q2 alone took 152 and 190 ms against 153 and 148. The p50 at
   20 queries/s was 5.0 and 5.0 s against 4.0 and 3.3. We dropped it. At that rate the process now simply has too few cores.

## The first runs on separate machines

These ran on 5a5f30b and f04a592, before the kernels were rewritten. We asked for 64 one-core machines and got 52, and for 32
of 8 cores and got 22. Earlier requests for 256 and 94 machines had been turned down outright.

| Q1 on a chain, median ms | 4 machines | 16 | 52 | 20 of 8 cores |
|---|---|---|---|---|
| a megabyte for each worker | 25 | 34 | 33 | 26 |
| 5 GB, 325 million deep | 252 | 109 | 53 | 40 |
| 33 GB, 300 million deep | 1,041 | | 191 | |

Depth cost nothing: on these clusters no deep shape was over 1.18 times the balanced one on Q1 to Q4. The speed-up was poor, for two reasons.

**The floor.** A query on next to nothing takes 25 ms or more, and about half of that is recording its answer in the catalog.
After 1,600 queries it was still 25 ms, so it isn't cold code. Linear speed-up on the 5 GB chain would need 16 ms on 64 machines.

**Unequal machines.** At 33 GB, 52 machines did half as much each as 4 had. One query's timeline had a worker end 13 tasks in
the time that another ended 91. We guessed that the slow ones had never compiled their kernels. Their profiles were the same as the
fast ones', and a plain Python loop took 0.23 to 0.67 s on six of them: the VMs differ. `Balancer` was right to give them less,
and most workers ended within 25% of one another. Our four machines had been lucky ones. Later runs time that loop on every machine first,
and take the 4, the 16 and the 64 evenly from the ranking.

**A false alarm.** An upload ran at about 100 MB/s however many workers there were, and we looked for a window that was too small.
A bare TCP stream beside it got 104 MiB/s. Uploaders now run on the coordinators' machines.

## 1,000 workers

We expected the catalog leader, the heartbeats or the fan-out to give way. On 22 hosts, all had joined 55 s after the first command.
Under the busy hour, with two hosts just lost, the leader used 7% of a core. Fan-out cost about 0.04 ms a worker.

**The compiler was the limit.** The first Q1 on 100 GB took over 20 s, the second 1.4 s, the 25th 400 ms and the 150th 270 ms.
Each JVM had by then spent 20 CPU seconds compiling, 45 JVMs shared 8 cores, and a third of a host's time still went there. A cluster with one worker
on each machine pays this once, in its warm-up.

**Then the chunks.** A piped source of unknown length aimed at 16 chunks a worker with every doubling, so 100 GB had 35,835,
each under a millisecond of work. The coordinator's time grows with their number and the wait for the last task with their size, so the best
number goes with the square root of the document, whatever the cluster. That is now a floor in `SliceSizes`, and gives 8,700. With
`bench full-size --workers 1000 --task-millis 0` on two shared cores, twice each, Q1 took 238 and 229 ms on 36,000 chunks, and 90 and 91 on 7,000.

**Repair** is the coordinator's largest cost while it runs: `Healer.pass` had half of the samples of 1.8 cores, with 94,000 chunks. We
have not worked on it.

## A rehearsal on 64 machines

Commit 00eeb7f, with the new kernels, and clusters of equal mean speed. From 4 to 64 machines the 33 GB chain gained 5.1 to 9.1 times
and the 5 GB chain 2.8 to 5.0. Beside the floor, two things showed on 16 machines:

- **The last worker.** In four lone queries of Q1 the median worker took about 150 ms and the last 205 to 237, and nothing was hedged.
  `Balancer` learns a machine's usual speed, but not its speed in this query. [Hedging](hedging.md) waits for at least 1.5 times the median and 20 ms more.
- **The compiler, again.** Ten minutes in, as new classes of query arrived, it had 46% of one worker's only core, and 66 CPU seconds so far against the tasks' 125.

The busy hour at 1 GB a core on 16 machines, with 256 MB heaps, had a p99 of 1.8 s at 2 queries/s and 10 s at 4. With the re-ingest, on new JVMs, it was 66 s.

## The model

The first model was fitted on 4 and 8 workers of one busy host. It put a worker's cost in a pass at 1.9 ms, which was contention for cores:
separate machines give 0.04. It also charged every pass alike, but Q6's floor is twice Q1's, so each class now has its own.

Fitted to the 16 machines above and the floor on 1,000 workers, it was within 25% on all 30 runs on 52 machines, 20 of 24 on 160 cores
and 8 of 12 on 1,000 workers. On the four lucky machines it was within 25% on only 5 of 30, and up to 110% too slow.

On the rehearsal's data it was within 25% on only 29 of 66 warm runs. It was too slow on 4 machines and too quick on 64, and it had the workers 138% busy in an hour that they
just kept up with. Both came from counting the wait for the last worker as work. So that wait became a factor of its own, `workers^e`, which lengthens a query but not
the queue. The model then had 42 of 60, and for the hour at 2 queries/s a p50 and p99 of 475 and 1,752 ms, against 543 and 1,808 measured.
A cold query was 74% too slow on 4 machines until opening the document had its own term.

We chose those terms after seeing the rehearsal, so it is no check of them. We fixed the model's form and which runs it is fitted to, and then
took the runs in [runs.csv](scaling-runs/runs.csv) on other machines.

**What that check showed.** Lone queries: 82 of 104 within 25%, and 56 of the 60 on 64 machines and 256 cores. But `e` came out at 0.26, not 0.12. We
suspect that it took in the JIT compiler's share, as the 33 GB chain ran first on new JVMs: on 64 machines a repeat was 7 to 29% quicker. The model was then
too slow on 1,000 workers, and its queue too short, with a p99 of 1.1 s for an hour that had 3.6. So the rehearsal's close fit of the queue was luck. We left the fit as it was.

## After the first check

Neither the coordinator nor the catalog limited any measured cluster. A lone query is limited by the floor and the last worker, and 1,000 workers by their compilers:
with a quarter of the chunks, new kernels and 256 cores in place of 176, Q3 on 100 GB still took 514 ms against 535. We did not profile that last run.

The coordinator's time for each chunk came next, and has [its own page](bundles.md).

## A second rehearsal

Commit 7fabff5 with the first step of that page, on 4, 16 and 32 one-core machines and 8 of 8 cores. Idle workers now [take over](hedging.md) a late one's tasks,
and a superstep reports its tasks' own time, so a wait can be taken apart. Q1 on a 12 GB chain and 32 machines, median ms:

| Wait | Outside the superstep | Mean worker's tasks | Median worker ends | Superstep ends |
|---|---|---|---|---|
| 71 | 16 | 32 | 40 | 55 |

**A wrong guess about the last worker.** A piped upload's chunks grow as it goes, and the balancer sheds the early, small ones. So a slow
machine was left with 10 large tasks beside another's 80, and ended on the largest. We tried starting the dearest first. Simulated on 64 unequal workers, it
took 38.6 ms against 39.0, and 99.4 against 100.6, so we dropped it.

**Many workers to a host.** With 250 workers on 8 hosts and 25 GB, the first Q1 took 13 s and the first Q3 21 s. After 200 queries the optimizing compilers
still had 31% of the hosts' cores, and the tasks 39%. Much of the tasks' time was in vector loops that had not been compiled yet. Q1 then took 231 ms, and 136 two minutes later.

## The second model

The first model's `workers^e` was a curve with no mechanism, and took in whatever else differed between two clusters. Each failure got a term or a change of method:

| Failure | Cause | Now |
|---|---|---|
| `e` was unsteady | probably, one cluster's compilers were colder than the other's | Clusters are warmed first. The lag is the superstep's time over its tasks' own, on one cluster, and grows with ln(workers) |
| 1,000 workers | their compilers share the cores | Crowded hosts have their own rates, from four such hosts that get the same work for each worker |
| cold disks | two terms from single queries, and dropping the page cache leaves a worker's mapped chunks in memory | Mapped pages are evicted too, a cell is the median of three, and there is one term |
| the queue | too little work, and one line for all | A line for each worker, replaying the arrivals that were measured |

We tried the queue's forms on the rehearsal. These are p50 and p99 in ms, with the work fitted to lone queries on the 16 machines:

| | 16 machines, 3 a second | 6 a second | 32 machines, 6 a second | 12 a second |
|---|---|---|---|---|
| measured | 246, 1,011 | 567, 1,719 | 186, 692 | 1,369, 4,636 |
| one line, held for the mean worker's time | 204, 689 | 319, 888 | 125, 366 | 187, 641 |
| one line, held for the last worker's | 228, 865 | 637, 1,503 | 147, 478 | 506, 1,369 |
| a line each, new speeds for each query (spread 0.15) | 249, 880 | 479, 1,203 | 159, 478 | 307, 867 |
| a line each, speeds that last a second (0.09) | 232, 891 | 476, 1,336 | 149, 484 | 399, 1,917 |
| the same (0.15) | 279, 1,102 | 740, 1,967 | 180, 623 | 659, 3,352 |

The second form fits about as well as the last two, but at 500 machines it has every query hold all of them for the slowest one's time, which no worker does. We took the last form,
with its spread fitted to the 16 machines. None has the last column, in which tasks took 22% longer than alone and 12,681 were hedged: the model has no such feedback.

The form, the fitted clusters and the two constants were committed in 9e309d0, before the runs that check them.

## A third rehearsal

Commit 002dd94, on 4, 16 and 64 one-core machines. The tasks now scale, so a wait on the 32 GB chain can be read as a sum. Median ms:

| Q1 | Wait | Client, HTTP and recording | Driver | Mean worker's tasks | Until the median worker ends | Until the last ends |
|---|---|---|---|---|---|---|
| 4 machines | 443 | 16 | 2 | 393 | +25 | +6 |
| 64 | 63 | 16 | 3 | 27 | +6 | +11 |

70% of linear would be 40 ms. We looked for the 23 that are too many, and changed nothing:

- **The floor is round trips.** A query needs four in a row: client, workers, catalog leader and its followers. Each takes about 2 ms here.
  Over 1,200 queries of a tiny document the wait fell only from 17 to 14 ms. Dropping the two that record the answer would break the promise of one answer for an ID.
- **The last worker isn't the collector.** On eight workers a young collection took 1 to 2.5 ms, about four times a second, and there was no other safepoint.
  The lag is about 8 ms even when a worker has only 5 ms of tasks. Handing tasks over takes nearly as long, so relief can't win it back.

Two classes were limited by the coordinator's one thread instead. [Groups](merging-on-workers.md) are now merged on workers. `ANCESTOR_VALUES`
took up to 5 times the balanced time, as the driver spent 1 ms on each piece's [set of values](sets-of-values.md).

**The model** had 66 of 72 warm runs within 25%. All six misses were on versions, whose queries take a pass more than the tiny document's, and
that pass's round trip had been fitted as work. So a pass now costs 6 ms of its own, and a chunk 2 µs in place of 1.5, which gave 70 of 72. Those constants were
chosen on this data, and committed before the runs that check them. An hour on 64 machines, two minutes after a restart, was a third slower than modelled, and so were its tasks.

## The second check

Commit cb0f4bf, with seven clusters at once on 784 cores. These machines were slower: our loop averaged about 115 ms, against 65 in the rehearsal.

| Limit, in order of appearance | Now |
|---|---|
| the coordinator's time for each chunk | gone for scalars up to 10 queries/s at full size |
| the compilers, on crowded hosts | Q3 on the 100 GB chain takes 200 ms, and took 514. A first query still takes up to 9 s |
| groups and sets of values on the coordinator's one thread | merged on workers, and remembered: `ANCESTOR_VALUES` fell from 5.0 times the balanced time to 1.6 |
| four round trips and the last worker | unchanged, at about 45 ms. They are why speed-up misses 70% |

**The JSON caterpillar** missed 1.2 on Q4 in both runs, at 1.25 and 1.24, so that isn't noise. On one core its tasks took 1.19 times the balanced
document's. Finding parents had 630 samples against 267: on its spine `MaskScans.parentsOf` falls back to a scan of tokens. We did not mend it.

**The model** held on the kind of cluster that it was fitted to, with 77 of 78 warm runs, and had only 11 of the other 60. We left the fit as it was.

- **Our mistake was to run everything at once.** The 256 cores and the four crowded hosts were measured while the other clusters ingested. A tiny query took 50 to 82 ms on
  32 workers then, as long as on 1,000 workers a few minutes later. That probably slowed the one check, and the other's fit.
- **Cold runs aren't steady.** The three on 64 machines' caterpillar took 75, 232 and 410 ms, and got quicker each time, as if the server's own cache were filling.
- **Hours on 64 machines are 22 to 37% slower at the median than modelled.** The rehearsal showed the same, and we had blamed a restart. The spread in a line is fitted to 16 workers, and
  may grow faster than their logarithm. So the full-size p99 is more likely too low than too high.

Four machines couldn't take in the 64 GB chain in the time that we had, so that document has no speed-up from 4.
