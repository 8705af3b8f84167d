# A shorter path for a short query

**The problem.** After [the first round](the-floor.md), a query on a tiny document still took 15 to 17 ms on new nodes, against an aim of 8. DuckDB answers
some questions on 8 GB in less. Profiles were flat, and said nothing about what the answer waits for.

Unless a figure says otherwise, it is the median of 300 queries of `bench shapes --items 100 --shapes balanced --queries Q1`, with nine nodes and the client on 8 vCPUs. Four such clusters ran
side by side on an otherwise idle 32-vCPU VM (AMD EPYC, family 25). Each table is one VM; the same build differs by a sixth between VMs.

## Seeing it

`bench/timeline.py` needs no clock readings in the code. It takes the kernel's record of which thread woke which, and walks back from the reply. The first one showed about 35 hand-overs between threads, and this:

- **Everything runs cold.** Parsing and accepting a query took 1.6 ms on a busy VM, and all of compiling takes 0.14 in a loop. Each step runs once, on a core that has been doing something else. So time goes with the amount of code that is touched.
- **The query was compiled three times in a row,** twice on the coordinator and once on the worker: about 4 ms of 13.
- The sync is 0.6 ms, and a wake-up about 45 µs, plus the waker's system call.

## The floor on paper

| | Round trips in a row | Syncs | Hand-overs |
|---|---|---|---|
| through any coordinator | 4: client, workers, leader, followers | 1 | about 30 |
| through the one in the leader's process | 3 | 1 | 26 |
| with no hand-over but those between processes | 3 | 1 | 6 |

The last row would be about 1 ms on one host, and 7 where a round trip is 2. Fewer round trips would mean showing an answer before it is recorded.

## What was done

| Step | After 200 queries | After 2,000 |
|---|---|---|
| before | 16.8 | 12.2 |
| 1. the catalog's path, twice | 14.2, 12.5 | 10.3, 10.1 |
| and huge pages | 12.2 | 9.4 |
| *on another VM:* 2. and plans kept by the form of a query | 7.1 to 8.1 | 5.3 to 6.3 |
| and huge pages | 7.6 | 5.2 |
| *on a third:* before, four times | 15.3 to 17.1 | 10.7 to 12.7 |
| all of the above | 8.8 to 10.4 | 5.9 to 7.1 |
| *on a fourth:* all of the above | 8.0 to 8.9 | 5.3 to 5.6 |
| 3. and a trickle at the end of the warm-up | 6.8 to 7.4 | 4.9 to 5.7 |
| *on a fifth:* the same | 7.4 to 8.0 | 5.1 to 5.6 |

The largest step, the second, is the compiler's. The parts of the first were measured only together:

| Change | What it removes |
|---|---|
| A node calls its own voter directly, and a coordinator beside the leader invites the client's next query | a round trip and four hand-overs. One coordinator also gets all of a client's queries, and so is compiled sooner |
| Short calls to voters are messages on one open stream (`Trunk`) | headers, trailers and a timer for each call, which were about a quarter of the network threads' samples |
| The applier sends the reply itself, and writes RocksDB afterwards in one batch. Documents and versions stay on the heap | a hand-over, and all but one of about nine calls into RocksDB before the reply |
| Appenders wake only if they have something to send | Ratis woke all four at each commit and at each follower's, and they took the log's lock from the applier |
| Ratis's metrics are dropped | a dozen histogram updates an entry, on each voter |

An invitation is good for one query within 10 s, and is given only by a coordinator with room. So a burst still spreads, and an analyst who asks once a minute gains nothing. We preferred that to
250 stale invitations meeting on the leader.

The trunk lies below gRPC's `Channel`, so the tests' sieves and delays, which intercept unary calls, now act on it unchanged. A call takes it only after the server has greeted the stream. An older voter never does,
so there is no retry and no version check.

Huge pages are for catalog nodes and coordinators. The trials gave workers them too, whose steps gained about 0.1 ms, but a worker's heap regrows beside a full page cache, where we feared stalls. We didn't measure that.

### The warm-up

The first 500 queries were 3 ms slower than later ones. We guessed that real queries broke the assumptions of code compiled for the rehearsal. The JVM's log showed only 33 such traps. But the optimizing compiler had been behind throughout:
11,374 methods were compiled at tier 2, which the JVM uses only then, and it drops waiting methods that have gone quiet. Tier 2 code reports back after 2,048 calls. It now does after 128, and the warm-up ends with
cheap queries, 5 ms apart, while the compiler catches up. That costs each coordinator 20 to 30 s of CPU.

More rehearsing *during* the rounds had done nothing: 7.1, 8.1 and 7.3 ms after 200 queries, with 400, 1,600 and 3,500 rehearsed. Nor had 6,000 short calls at the end of a worker's warm-up, beyond 0.1 ms, for 9 s.

Meanwhile workers on those shared cores had fallen from 21 to 27 rounds in their 60 s to 3 to 9. We blamed the new rehearsal of the exchange, and ran it only in every fourth round, which gave 6 to 9 against 6.
So that was not the cause, which we didn't find. A worker by itself ends after 14 rounds and 40 s.

### New versions

After an ingest, each coordinator's first query ran on the old version for up to 50 ms, and then waited for its pin, the manifest, its tasks and its record, in turn. Five such queries are 2% of a busy minute.
A coordinator now moves its guesses, and fetches the manifests, when its view shows a new upload. This was reasoned, and its gain not measured.

## What is left

| µs, after 3,000 queries | Waking | Working |
|---|---|---|
| the client sends | 74 | 236, and the benchmark's own work |
| HTTP, token, parsing, admission | 71 | 477 |
| binding the plan, scheduling, sending | 107 | 267 |
| the worker | 110 | 703 |
| the results, and the answer | 80 | 209 |
| the command, into the leader's log and out | 104 | 325 |
| a follower, apart from its sync | 180 | 380 |
| its sync | 48 | 655 |
| commit, and applying it | 153 | 346 |
| reply and audit | 46 | 240 |
| the client reads | 47 | 288 |

The aim of 4 ms is missed. Up to eight more hand-overs could go, for perhaps 0.7 ms. Each would have a network thread take one of Ratis's locks, or a caller block where it can't fail over. None was built.

## What failed

| Tried | Result |
|---|---|
| Jetty on platform threads | 13.3 and 10.4 ms, against 12.5 to 14.2 and 10.1 to 10.3 |
| The quick compiler alone | 13.8 and 12.7 |
| Every threshold at a tenth, on all nodes | 17.6 and 10.4 |
| The serial collector | 11.8 and 10.1, too little to give up [short pauses](collectors.md) for |
| Keeping the vCPUs from halting, with idle-priority spinners | 13.6 against 13.9, on a busy VM. Halting is not why caches are cold |

## In the busy hour

On one host, with `--size 1GB --rate 10` and a re-ingest, the median wait was 40 ms: 17 in supersteps whose tasks fill the cores for 2, 5.5 in the driver, and 13 outside. A rough reading of a recording had nearly half of the path
spent waiting for a core, behind the ingest. So we switched the threads' policies every 2 s within one run, at `--size 500MB` on a busy VM:

| | Median, ms | p90 | p99 |
|---|---|---|---|
| tokenizers at niceness 5, as they are | 57 | 114 | 165 |
| at niceness 19 | 48 | 90 | 151 |
| under `SCHED_IDLE` | 41 | 84 | 165 |
| and the optimizing compilers too | 43 | 75 | 161 |

Short time slices for every other thread (`sched_setattr`, 0.3 ms) gave 52 against 54 ms in one run, and 69 against 64 in another. `SCHED_IDLE` is a real gain, but not in the p99, and a thread can't leave it without privilege.
Beside the warm-up or a flood, an upload would all but stop, and a starved thread holds up its JVM's safepoints. It was not adopted.
