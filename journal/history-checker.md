# A black-box history checker

## The problem

The simulations run the real scheduler, ingest and repair, but on a clock, network and disk that their authors wrote. They can't
show what Ratis, gRPC, Jetty and a real file system do. The checker was written by a model that wrote none of the cluster's code.
It depends on Spinecut only at run time, so the compiler keeps it from calling any.

## Choices

Only the chosen option was built in each case.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How to judge a history | rules on intervals, one for each promise | a search for a linearization | every reply names its version, so the order is given, and a violation can name its promise |
| Expected answers | arrays of parents and sums, from a recipe in the history | the `reference` evaluator | that shares the query parser with the engine |
| What to ask | sums of large random values, written after each node's children | counts | a missing, doubled or foreign chunk then changes the answer |
| Three copies | read the workers' files and check their CRCs | trust `status` | after a rollback or a flipped bit the cluster doesn't know yet |
| Partitions | a namespace for each machine, with a false neighbour entry | proxies | nodes advertise their own addresses, and packets vanish silently in one direction |
| Power loss | ext4's shutdown call, on a loop device | SIGKILL | a kill keeps the page cache, so it can't notice a missing `fsync` |

The nemesis waits for a whole cluster between rounds. Without that, two rounds of wipes could exceed the budget, and a loss would
prove nothing. The price is about 15 s for each fault, so long runs go side by side.

## Runs

Each isolated run had a 4-core VM to itself and kept it busy. The separate machines were five 2-core VMs and one for the clients,
with real partitions, power losses and clock changes caused from outside.

| Run | Faults | Queries answered | Ingests | Violations |
|---|---|---|---|---|
| 12 × `faults --isolate`, first attempt, stopped early | 279 | not totalled | | bug 1; six more clusters broken by the checker itself |
| `load`, separate machines | 28 | 6,007 | 237 | none |
| 12 × `faults --isolate --faults 38 --minutes 8`, seeds 8 to 19, after fix 1 | 394 | 38,111 | 2,277 | one: bug 2 |
| `load`, separate machines, after fix 1 | 28 | 6,792 | 250 | none |
| 13 × `faults --isolate --minutes 2`, seeds 27 to 39, without long pauses, after fix 2 | 142 | 12,943 | 715 | none |
| `pairs`, twice | 10 each | 100 each | 10 each | none |

In the 394-fault run each of the 19 kinds came up 18 to 23 times. From the end of a fault until five voters counted and every open
request had its reply took a median of 10 s and at most 39 s, JVM starts included. Three copies were back at most 9 s after that,
with the repair delay set to 3 s.

`stragglers` killed a worker in superstep 3 of a Q5-like query with 70 tasks a superstep. The worker held 13, and 15 were sent
again; in another run, 9 and 9. All counted as `hedgedTasks` and none as `retriedTasks`, which I had not expected. The likely reason is
that a dying JVM is silent for over 100 ms before its sockets close. On a faster host it held 18, exactly 18 were retried, and none was
hedged. A worker paused through superstep 1 woke during the same query,
and each task had one result.

## What it found

1. **A full disk could stop a voter for good.** Its `raft-meta`, the term and vote, was left empty, and it refused to start after room
   was made. Ratis's temporary file had replaced the good one although nothing was written to it. All voters hold the same log, so their
   disks can fill together. `SpareMetadata` keeps a hard link to the last good file. The next run hit the case again, and the
   voter came back. The link can lag by 100 ms, which makes an old disk of it, and the vote gate allows for two of those.
2. **`rm` during a commit gave the wrong error**, once in 2,277 ingests: `UPLOAD_INCOMPLETE`, for a complete upload. My first guess was
   that a coordinator just back from a pause had declared workers dead. The history showed a removal between the commit's two reads.

## The checker's own mistakes

- It copied old folders back without syncing them. A later power loss, up to 200 s later on VMs that write back lazily, emptied those
  files, and six voters refused to start. Each had been rolled back before. With a sync it did not recur.
- It expected `QUERY_ID_IN_USE`, from a page that was then corrected to the code's `QUERY_ID_CONFLICT`. The first run on separate
  machines was judged again from its record.
- One bit flip found no file on a worker that had just given up its copies. The run failed, as it should when a fault misses.

## Planted bugs

| Planted | Run | Caught as |
|---|---|---|
| a result for a filled slot counts toward the barrier | `faults --only pause-worker --faults 6` | only retryable errors: 9 replies of 500 |
| two copies in place of three | `pairs --only 1+2` | durable: too few files at the acknowledgement, and no answer afterwards |
| no `fsync` of a worker's files | `faults --isolate --only power-cut-all --faults 2` | recovers unattended: `MANIFEST_UNAVAILABLE` for three minutes |
| "latest" is what it was at the document's previous query | `faults --only kill --faults 2` | fresh: 10 violations |
| no vote gate | not planted here | `VoteGateTest` drops the gate, and an acknowledged version vanishes |

The fourth gives the answers that a stale leader would, but was planted in the ledger and not in the path to a deposed leader. The
third shows a limit of the names: lost data looks like an error that stays retryable, so it is reported as a failure to recover.

## The second check

A second model, which had written neither the cluster nor the checker, listed the promises afresh and added five that the load never
touched. `VerifierTest` spoils a history for each of the first four; no bug was planted in the cluster for them.

| Added | Judged by | Why so |
|---|---|---|
| Pages of plain, sorted and grouped tables | the rows at that offset, and the total | a later page is computed again, perhaps by another coordinator |
| Exports | a digest of the source | a truncated reply must never look whole; the digest keeps the history small |
| `If-Match` | no acknowledged version between the condition and the result; a refusal needs a newer version | both halves of a compare-and-set can fail |
| Retention | bounds on how many newer versions existed at the time | it removes versions without a request to record |
| Ranges sent out of order | the answers and exports of the version | ranges are joined from guesses about where a token starts |

No rule was relaxed. One became stricter: an ingest refused with `VERSION_MISMATCH` can't account for a version that nobody was told of.

Three short runs before the code was final (24 faults) found nothing. The full run, on `45a4a22`, failed, with 4 violations in 287 faults,
22,105 queries and 1,515 ingests. No separate machines could be had, so up to eleven clusters shared one 32-core VM at a
load average of 100 to 280, and time ran out at 275 of the 300 faults intended.

- **A rollback across a wipe** (seeds 66 and 67). In both, the voter's folder had been emptied after flipped bits, it had taken
  its seat under a new ID, and the rollback brought back the old ID. The leader writes only to the new one, and a voter asks for a seat
  only if it believes that it has none. One waited for the full three minutes; the other exited when Ratis shut it down during an election.
  It has since been [fixed](lost-seats.md).
- **Hedges under overload.** Hedging has since been rewritten. `stragglers` ran while the load was highest, and sent a whole superstep's worth of hedges, which is the
  budget's burst. It had passed three times on earlier code and quieter hosts. It was not run again, so load and code aren't told apart.
- **Three runs broke off** (seeds 63, 64 and 69), with the checker's own exception: a paused node was gone when it was to be woken.
  In two of them a node logged an orderly shutdown at the second when the shell that had started the runs ended, so the likely cause is a
  hang-up signal. Their histories are counted, and the same seeds then ran for four minutes each without a violation.

## The third check

A third model, again new to the code, checked after hedging, ingest's transfers, the catalog's write path, the merging of groups and the
kernels had been rewritten. It added what those changes touched and the load didn't.

| Added | Judged by | Why so |
|---|---|---|
| Two folds, a sibling scan, a pattern, distinct values, and two tables of many groups | the checker's own arithmetic | the coordinator now merges groups as they arrive, so a doubled result would stay in the total |
| `--scale`, and two ranges of an upload at once | the answers and exports | a 16 KB slice hardly uses the recycled transfer buffers |
| `retire-worker` | three good copies on the other four disks once `status` says `drained` | the other workers are stopped during the count, or a moving copy could be missed on both disks |
| `replace-voter` | the command succeeds, and five voters count | it runs beside another fault, and amid the load |
| `restore` | old IDs keep their answers, forgotten ones are refused, and newer files stay | what the backup lacks is recorded apart, or the rules would rightly call it lost |
| `old-disk` | the usual rules | it takes three machines to show a missing vote gate, and a round hits only two |

The two operations are dealt only with `--operate`, so that an old seed still gives its old order of faults. No rule was relaxed.

The first round, on `21a85b1`, had 424 faults, 38 of them on separate machines, with 44,343 queries and 2,111 ingests. It found one bug, in
one of 20 replacements of a voter (`--operate --seed 71`). **The new voter never got its seat.** The leader began to send it the log just as it
took a snapshot and purged that log. The failed read left an entry in Ratis's send buffer, and every later try failed on that. The leader
logged each time that it resigned, and did not. Queries went on, and nothing was lost.

Seeds 66 and 67 passed, and their logs show that both met the rollback across a wipe again. That needed looking at: a seed fixes the kinds of
fault, but whom they hit depends on who leads.

The final round, on `c4ccb70`, had the same seeds and four new ones; it had 502 faults, 37,579 queries and 2,009 ingests in 16 runs of `faults`,
and 38 faults, 5,148 queries and 216 ingests on separate machines. `pairs`, `stragglers`, `old-disk` and `restore` passed.
The median recovery from a round took 10 s and the longest 49 s. In `stragglers`, on VMs that were running another cluster too, the killed worker
held 9 and 13 tasks, and 9 and 13 were sent again. Seed 71 passed, but didn't meet the purge again, so it is `AppenderTest` that shows that fix.
A run sees about one snapshot, so three more runs, not counted, used a build that takes one every 400 entries: 108 faults, 51 snapshots
sent, and no violation. One of them was on the code before the fix, and didn't find the bug either.

The final round found one more bug (`--operate --scale 32 --rest 1000 --seed 83`). **A coordinator that had just started answered a query with an
empty 500.** Its log has a `NullPointerException` in `UnsafeLazyImpl.getValue`, under `JavalinServlet.getServletContextConfig`. Javalin 7.3.0 makes
that value on first use with no lock, so the first requests can race. It happened once in both rounds together, and no seed will repeat it.

The four planted bugs above were planted again in both rounds, and caught as before. So was the fifth, a voter that counts as soon as it
starts: `old-disk` reported 75 stale answers and a lost version.

**What it missed.** `21a85b1` also gave wrong totals over children at some cuts, which the differential tests found. The checker did not, and
a question written for it afterwards, `sum(//n[@w > K]/max(n/t))`, did not either in a short run, so it was dropped. Ten questions on four shapes show that faults
don't change answers. They don't show that the engine is right.

## The fourth check

A fourth model repeated the check after the fix for the empty 500, with the checker unchanged. The counts for the last two commits are in
[promises.md](../docs/promises.md#the-latest-check).

**The empty 500** did not come back, and seed 83 passed. A coordinator was also restarted 40 times on each of `d393cf1` and `28b54dd`, and met with 64 requests
at once: all 5,120 got a 200. But so did 1,280 on the code before the fix, so that trial doesn't show the fix. `ApiServerTest` shows that one request goes first.

**`d393cf1` failed** in two of seven runs of `faults`, with 114 faults, 8,387 queries and 438 ingests in all, counting `pairs`, `old-disk` and `restore`. Five clusters
shared 12 cores at a load average of about 140. That was not planned as a fault, but collections then stopped voters for up to 3.5 s, and leaders changed at awkward moments.

- Seed 67: an emptied voter exited while it was being seated, and then got no seat. The second half was easy to repeat: empty a voter, and
  again as its log begins to arrive. It had no seat after 90 s of load and 40 s without clients. On `28b54dd` it had one in about 20 s.
- `--operate --scale 32 --rest 1000 --seed 92`: a leader that had been paused during a replacement was elected again, and brought back the old voter.

[lost-seats.md](lost-seats.md#three-more-found-by-repeating-the-check) has the causes and fixes. The later runs had four cores or more each, mostly on quieter machines, so they are a weaker test of those fixes.

**`28b54dd` failed** in one of its two runs of seed 67. Two ranges of an upload were refused with `START_NOT_SAVED`, just after its start had been saved.
The history shows an `rm` of that document within the same 60 ms. The likely cause, from reading the code, is that the upload closed between its look-up and the
reading of its progress. The checker accepts `UPLOAD_CLOSED` there, and the rule was not relaxed. It is not fixed.

On `4d3971b` there was time only for three short runs: seeds 92 and 71, and one of long pauses and replacements alone. They passed.

## The short run

`ShortRunTest` took 61 s on a busy 32-core AMD EPYC VM, and the same run 122 s as an unprivileged user on two cores of a smaller VM.
It has a fixed number of faults and no time limit but the three minutes that mark a hang.
