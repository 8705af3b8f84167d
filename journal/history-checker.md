# A black-box history checker

## The problem

The simulations run the real scheduler, ingest and repair, but on a clock, network and disk that their authors wrote. They can't
show what Ratis, gRPC, Jetty and a real file system do. The checker was written, and several times extended, by models that wrote none of the
cluster's code. It depends on Spinecut only at run time, so the compiler keeps it from calling any.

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

## What the load gained, and why

Each audit listed the promises afresh and added what the load never touched. No rule was ever relaxed.

| Added | Judged by | Why so |
|---|---|---|
| Pages of tables | the rows at that offset, and the total | a later page is computed again, perhaps by another coordinator |
| Folds, patterns, and tables of many groups | the checker's own arithmetic | groups are merged as they arrive, so a doubled result would stay in the total |
| Exports | a digest of the source | a truncated reply must never look whole |
| `If-Match` | no version between the condition and the result; a refusal needs a newer version | both halves of a compare-and-set can fail |
| Retention | bounds on how many newer versions existed | it removes versions without a request to record |
| Ranges out of order, and sources with decoys | the version's answers and exports | ranges are joined from guesses about where a token starts |
| Abandoned and aborted uploads | one version at most; an aborted one never commits | a lingering request races its own retry |
| Tokens | a live one is never refused; a coordinator that refused a revoked one never takes it again | the feed of tokens may lag, so a time limit would be unsound |
| `--scale` | the same rules | a 16 KB slice hardly uses the recycled transfer buffers |
| `retire-worker` | three good copies on the other four disks | the workers are stopped during the count, or a moving copy could be missed twice |
| `restart`, `hung-disk`, `failing-disk` | the same rules | a process that is closing, or has lost its disk, still answers; a killed one doesn't |
| `restore` | old IDs keep their answers, forgotten ones are refused, and newer files stay | what the backup lacks is recorded apart, or the rules would rightly call it lost |
| `old-disk` | the same rules | it takes three machines to show a missing vote gate, and a round hits only two |
| Fields on half of the documents | the checker's own keys, 64-bit sums and word search | format 3 stores them as columns, limbs and filters, which a weight and a tail never reached |
| A tiny document, and two requests that race for a new ID | the same rules | only a query that ends within 50 ms takes one catalog write, and on starved cores no other does. The verdict counts them |
| One changed digit under a used ID | `SOURCE_CHANGED`, or `UPLOAD_CLOSED` if a removal has begun | the length is the same, so only the checksum can tell. A version of the first release has none, and gets one digit more |
| A second user's bursts | the same rules | with one user the workers' fair queue has one line, and a stream few calls |
| `--from` | the same rules, on IDs and versions from before the upgrade; the conversion must end | it is held to 4 KB a second, or it would be over before the first fault. Its copies are counted by the size that the version has now |
| Downloads in ranges | a digest of the file so far, parsed as its format, against the table's first rows | it shows that replies from different coordinators make one file. Only the digest is recorded |
| Tables with a cell of 32 products | the same | a result under 512 KiB has no files, and the documents have a few thousand nodes. Digits of products don't compress |
| A download after `rm` | no 404, and it must end | while the version exists, a lost result is computed again and nobody notices |
| Look-ups, medians and chained groupings, with exchanges from 300 groups | the checker's own arithmetic; the spilled bytes must be over 0, and the held bytes return to 0 | the default of 10,000 groups a worker is beyond these documents. The small ones still take the plain path |
| `kill-in-exchange` | no more tasks run again than the dead worker had results | random faults hit a holder only about once in three faults |
| Six queries of one form at once | each one's own answer | a plan is shared, and its literals must not be. One form has four literals that are sometimes equal, 0 or 1, which changes the plan |
| Rival `--part` uploaders | the export is the file of whoever exited 0 | 3 MB, so that the samples miss both letters about half the time |
| Parameters: a number, a string and a list of 800 to 16,000 keys | the checker's own arithmetic; an ID takes only one set | the text is the same for all, so only the ledger's fingerprint and the plan's values tell them apart. The longest list is too large for the single catalog write |
| A second file after the first, a late broken `PUT`, an ID at all coordinators during `rm`; `races`, `absent-holders` | [below](#making-the-rare-races-common) | each had come once in about 1,000 faults |
| `stale-leader` | the same rules | a deposed leader serves for about a second, and random faults missed that |

## What it found

[The latest check](#the-check-after-those-fixes) is below. Before the first release nearly every full run found something new, most often on starved cores.
That of `cb0f4bf` had 322 faults and found the last two below, though a rehearsal with 216 had passed half an hour earlier. The release's own, of `39213a2`, passed with 326 and 16 on separate machines.

With format 3, rehearsals on the day's builds ran five `faults` and every scenario, and the final check had 463 faults. Neither found a bug in the product; the one run that failed was the checker's own mistake, listed below.
Ten runs side by side on 20 cores made only 12 faults a minute in all, as restarted JVMs starved. Twenty 4-core VMs made about 45.

| Seen | How often | Cause |
|---|---|---|
| A voter never started again after a full disk | once in 279 faults | Ratis's empty temporary file replaced its term and vote. `SpareMetadata` keeps a hard link to the last good one |
| `UPLOAD_INCOMPLETE` for a complete upload, and later `START_NOT_SAVED` | once in 2,277 ingests, and once in 1,448 | `rm` closed the upload between two reads. The first guess, a coordinator back from a pause, was wrong; the first fix covered only the commit |
| A voter never rejoined | twice in 287 faults | a rollback across a wipe brought back its old ID: see [lost-seats.md](lost-seats.md) |
| A new voter never got its seat | once in 20 replacements | the leader purged its log as it began to send it, and the failed read stayed in Ratis's buffer |
| An empty 500 from a coordinator that had just started | once in 926 faults | Javalin makes a value on first use with no lock. 1,280 requests aimed at it didn't repeat it |
| A voter exited while it was seated; a re-elected leader brought back a replaced voter | two of seven runs, at a load average of 140 | [lost-seats.md](lost-seats.md#three-more-found-by-repeating-the-check) |
| A 500 for a valid source | 4 of about 300 ingests, with no fault needed | in a slice that starts inside a long value, a lone close's place was read after it had become an offset |
| A 401 for a new token | 7 of 8 rounds of `stale-leader` | a deposed leader served the feed of tokens |
| A replaced voter got its seat back, and its successor waited for ever | once in 13 moves of a voter | a deposed leader forgot the change as it caught up: see [changing-voters.md](changing-voters.md#a-batch-that-overwrites) |
| `UPLOAD_CLOSED` for a malformed source | once in 1,490 ingests | by elimination: a broken `PUT` arrived after its retry had begun, met the error, and closed the upload without giving it |

For the token, a leader's lease would have needed send times that Ratis doesn't expose, and a log entry for each unknown secret would let strangers
fill the log. So unknown secrets share reads through the log, at most 20 a second. A mistyped token now waits for one.

A whole body's error was kept from ranges under the same ID on purpose, as they may bring another source. But then a broken connection changes a final
error. The ranges now get it, with a message that says whose it is.

`stragglers` once sent a whole superstep's worth of hedges, at a load average over 100. Hedging has since been rewritten. A killed worker's tasks may
count as hedged and not retried, probably because a dying JVM is silent for over 100 ms before its sockets close.

Reading the code of stored results, in order to write their rules, found three faults before any run did. A read deleted a result whose holders were only marked dead.
A failed attempt to store could delete what a rival attempt had just shown. And `DELETE` closed the list of a result's files before it ended them, so a crash between left them for an hour.

**What it missed.** One build gave wrong totals over children at some cuts, which the differential tests found. A question written for that afterwards
didn't find it either. A few questions on four shapes show that faults don't change answers. They don't show that the engine is right.

## The check with exchanges and stored results

Rehearsals with about 80 faults had found nothing in the product. Then it ran twice in full, and **failed both times**.

| Run | On | Faults at `d98c137` | Faults at `d25c9fb` |
|---|---|---|---|
| 36 × `faults --isolate --operate --faults 14`, for 5 minutes with seeds 1012 to 1047, and then 4 with 2012 to 2047. Six each with `--scale 8 --rest 500`, `--from` 0.1.0 and `--from` `90b9b70` | a 4-core VM each | 448; 1 run failed | 392; 2 failed |
| every scenario, from `pairs` to `crowd` | 4-core VMs | 28 | 28 |
| `load --scale 4 --seconds 310`, with 128 KiB chunks and exchanges from 1,000 groups, under power losses, partitions, pauses, kills, a wipe, a lossy link and a slow disk | five separate 2-core VMs | 14 | 14; failed |
| 3 × `faults --isolate --operate`: plain, `--scale 32` and `--from` 0.1.0 | one shared 32-core VM | 60, stopped early | 64; 1 failed |

At `d25c9fb` each of the 25 kinds came at least ten times, and 30 rounds began during a conversion. It answered 74,621 queries and acknowledged 2,557 ingests.

| Path | Taken | During a fault, on the checker's own machines |
|---|---|---|
| a query with an exchange; every `faults` run spilled | 11,755 | 2,900, and 149 computed lost inputs again |
| a query beside one of its form, with other literals | 6,101 | 1,804 |
| a result stored in files | 815 | 276 |
| a range read from such files | 3,813 | 1,242 |
| a download resumed after a failure | 751 | |
| rows read after their version's removal | 2,817 | |

| Seen | Seed | Cause |
|---|---|---|
| A repeated abort of an upload got `UPLOAD_CLOSED` | 1023, at `d98c137` | the first took effect, and its coordinator died before replying. The first release had this too. Fixed in `d25c9fb` |
| Two `--part` uploaders exited 0 with one file, and the export differed from it | 2044 | drafts of different bytes had one name: [names-that-collided.md](names-that-collided.md). The guess at the time blamed the index's checksum and only `--part`. It was each tile's own checksum, and whole bodies were affected too. Fixed in `d16b046` |
| An ID got an answer from two coordinators, and `NO_SUCH_VERSION` from a third | 2018, with no fault in force | its version was removed as it ran. The answer released the hold that all attempts share, and the third showed its own failure. Fixed in `6de7fcc` |
| `UPLOAD_INCOMPLETE` just after the status `complete` | 2005, on separate machines | a whole `PUT` that had broken off arrived late, and its first slice replaced the saved work. Fixed in `09b4a41` |
| `RESULT_LOST`, with no holder asked | 2044 and 1023 | the coordinator's copy of the members had every holder as dead, as a partition or a pause ended, and no reply counted as "all say lost". Fixed in `6de7fcc` |

Each came once or twice in 500 faults, and the last four not at all in the 550 before. A check of 300 faults can easily miss bugs that rare.

## Making the rare races common

At those rates a check of 300 faults passes more often than not with the bugs still in, so it can't vouch for their fixes. Each got a load that aims at it.

| Race | How it is provoked | Before its fix | After |
|---|---|---|---|
| drafts of one name | two files of one shape under one ID, with a letter moved in each slice; the export must be the acknowledged one | 3 wrong exports of 30, and one in the first `faults` run | 0 of 75 |
| a late `PUT` | a third of the uploads in ranges send a broken whole body between `complete` and the commit. A coordinator can't tell that from one that was held up | 9 refusals in 60 uploads | 0 in 105 |
| an answer and a removal | the query waits behind twelve others at one coordinator, while another answers it and `rm` follows | 14 replies of `NO_SUCH_VERSION` in 15 rounds | 0 in 45 |
| holders believed dead | two holders are paused until they count as dead, and then a coordinator. They return, the third loses its files, and requests wait in the coordinator's socket as it wakes | `RESULT_LOST` once in 4 rounds, and **18 pages refused with a final 404** | neither, in 8 rounds |

The 404 was a fifth bug, which no random run had shown: after a failed read, a page was computed from the version, and that was removed. It had been found by reading the code minutes earlier.

The first `absent-holders` passed on the faulty build. It assumed that a coordinator keeps the list of holders with the result, but the list is made for each read. And it took
`down` in the status for dead, which comes 10 s later. A scenario proves nothing until it has failed.

Three rules became stricter. Before, `NO_SUCH_VERSION` beside an answer was noticed only if its request began after the answer's reply. Now no pinned ID may get it, and for a query that names its version
the order doesn't matter. `RESULT_LOST` was excused while three workers were down; it no longer is. And all accepted `PUT`s of an ID must have one question, not only one text.

## The check after those fixes

It ran twice. The first failed on time, which led to a fix, and the second **passed**.

| Run | On | Faults at `31fa959` | Faults at `968d78e` |
|---|---|---|---|
| `faults --isolate --operate --faults 50`, side by side: plain, `--scale 8 --rest 500`, `--from` 0.1.0 and `--from` `90b9b70`. Seeds 5001 to 5007, and then 5005 and 6001 to 6004 | 20 cores of a shared VM | 178 in seven runs; **1 failed** | 236 in five runs |
| the same, plain, with seeds 6208 to 6210 | a 4-core VM each | | 102 |
| the eleven scenarios, from `pairs` to `absent-holders` | 4-core VMs | 25; stopped after eight had passed | 32 |
| `load --scale 4`, for 7 minutes, with 128 KiB chunks and exchanges from 1,000 groups. Power losses of one, two and all machines, partitions in one and both directions, pauses, kills, a wipe, two bad links and a slow disk | five separate 2-core VMs | 19 | 19 |

At `968d78e` each of the 25 kinds came 12 to 16 times, and 12 rounds began during a conversion. It answered 48,321 queries and acknowledged 2,160 ingests.

| Path | Taken | During a fault, on the checker's own machines |
|---|---|---|
| a query answered within 50 ms, which can take a single catalog write | 3,861 | |
| a query with an exchange | 7,010 | 1,814, and 158 computed lost inputs again |
| a query beside one of its form | 4,380 | 1,334 |
| a result stored in files | 568 | 181 |
| a range read from such files | 2,673 | 891 |
| a download resumed after a failure | 577 | |
| rows read after their version's removal | 1,987 | |

Before those came 21 rehearsals with 360 faults, on the day's builds. One failed on the drafts' names, before their fix. The first two rows below are the others that failed.

| Seen | Seed | Cause | Outcome |
|---|---|---|---|
| A page had no answer three minutes after a round | 3206, with `--scale 8`, at a load average of 160 to 200 | starvation, by the evidence. About 25 other queries ended in each 30 s, and tasks that had taken 0.5 s were spread over 44. The client polls random coordinators, so the grouping ran on all five, and workers let shorter queries pass it. Its first page came after 137 s, and the next was still running | **not changed**. The seed ran once more on a 4-core VM of its own: 11 rounds recovered, and it was stopped in the twelfth, without a verdict |
| Two IDs got the final `QUERY_EXPIRED` | 3306 | their coordinator was wiped just after the pins, and the client came back 112 s later. The hold of 60 s had lapsed, and `rm` had taken the version | the hold is now ten minutes. Excusing the error in the checker was proposed and turned down. On real processes, an ID was answered 130 s after a kill of every node and `rm` |
| A drain of 1,098 files took over three minutes | 5005, at `31fa959`, at a load average of 250 to 300 | the folders' dates show steady copying, two or three groups a second, most of it to one worker, which took one group at a time | a worker now takes up to eight small groups at once. Under that seed 1,192 files drained in 61 s, but the load was about 190, so the two times don't measure the fix |

Seven clusters on 20 cores made 11 faults a minute, and five made about 13. More runs on the same cores only bring the three-minute limit nearer.

With the longer hold, an ID that nobody finishes keeps a removed version past the checker's wait for freed files. The load had one such: the rival in a race for an ID. It is now seen to its end,
so no run tests that an abandoned ID's hold ends. The drain's promise once said that the worker holds *nothing* that three others lack. That was never so for stored results and drafts, nor checked, and it now speaks of versions.

## The checker's own mistakes

- It copied old folders back without syncing them. A later power loss emptied those files, and six voters refused to start.
- It expected `QUERY_ID_IN_USE`, from a page that was then corrected to the code's `QUERY_ID_CONFLICT`.
- It asked under one ID by the command line and by HTTP, whose page sizes differ, and took the rightful conflict for a violation.
- On the tiny document it sent a later range though the one at offset 0 had saved nothing, and took the rightful `START_NOT_SAVED` for a violation, five times in one run.
  A range needs bytes beyond its stop, as the manual says. The client now looks at what was saved; the rule is unchanged.
- It expected a page to come from a stored result after `rm`. But pages cut long values unless they say `whole=true`, and so belong to another result.
- Its kill in an exchange missed ten times, as it aimed at a worker whose chunks had been copied elsewhere after an earlier kill.
- One bit flip found no file on a worker that had just given up its copies. The run failed, as it should when a fault misses.
- It broke off when it tried to pause a worker that `restart` had stopped, and three times when a hang-up signal probably ended its nodes.

A seed fixes the kinds of fault, but whom they hit depends on who leads. So a seed that passes after a fix shows little, and each fix has its own test.

## Planted bugs

| Planted | Run | Caught as |
|---|---|---|
| a result for a filled slot counts toward the barrier | `faults --only pause-worker --faults 6` | only retryable errors: 24 replies of 500 |
| two copies in place of three | `pairs --only 1+2` | durable: too few files at the acknowledgement, and no answer afterwards |
| no `fsync` of a worker's files | `faults --isolate --only power-cut-all --faults 2` | recovers unattended: `MANIFEST_UNAVAILABLE` for three minutes |
| whoever believes that it leads resolves "latest", outside the log | `stale-leader` | fresh: 16 of 200 answers |
| a voter counts as soon as it starts | `old-disk` | fresh: 72 stale answers; durable: a lost version |
| a plan keeps the literals of its form's first query | `faults --only pause-worker --faults 2` | exact: 183 of 565 checks, with the bug in the next row but one also planted |
| `DELETE` of a result does nothing | the same run | removed files are freed: 69 files stay |
| a range after the first starts a row early | `pairs --only 1+2` | exact: 3 ranges |
| an exchange drops a dead worker's groups | `stragglers` | exact: a wrong count |
| one copy of a result in place of three | `pairs --only 1+2,3+4` | results last, at the second try |

The last **passed** at first: the result was one file, and both pairs missed its holder. `pairs` now counts a result's copies on the disks too.

The third shows a limit of the names: lost data looks like an error that stays retryable, so it is reported as a failure to recover.

The fourth was at first imitated, by a ledger that remembered the previous query's version, and any run caught that. The real thing **passed** 20 random
pauses of voters, and three pauses aimed at the leader, because Ratis steps down when it notices a pause of over a second. Only a leader that is cut off
and keeps running is stale, from its successor's election until it resigns. `stale-leader` aims at that moment, and so found the token's bug too.

## Tests that changed with the code

A second model read each fault test that had changed since the first release.

| Test | Change | As strict? |
|---|---|---|
| `TimeoutsTest` | expects the new, shorter timeout | yes: still an equality |
| `SchedulerTest`, `SchedulerSimulationTest` | cases added to the first; the simulated worker takes several tasks a turn | yes: no limit or seed moved |
| `TaskServiceTest` | one stream in place of a call; unread outputs of 256 KiB, not 1 MiB | yes: more of them fit in the window, under the same bound. Larger ones take another path, where an unread stream isn't tested |
| `ClusterExecutorTest` | retried bundles without hedges | no: a retry that meets a hedge was lost. It now runs both ways |
| `SmallHeapClusterTest` | accepted `ANSWER_TOO_LARGE` for any query | no: a count can't be too large. It is now accepted only for rows and strings |
| `VoterChangesTest` | "has the new voters at once" became "takes no part in elections until it has them" | yes for safety, which is what the new guard promises |
| the same | the case where the change is itself the overwriting entry was deleted | no. The old case can't hold, since Ratis refuses its broken batch whole. The new one asserts that, and then sends the sound batch |

The same was done for every change to a test while exchanges and stored results were built.

| Test | Change | As strict? |
|---|---|---|
| `SmallHeapTest` | two groupings that had to be refused now passed with any table, one of them also with a refusal | no. One now has its total and a row checked, and the other must be refused again |
| `Trial`, on folds | only the error about NaN is excused, where four codes were | stricter |
| `Trial.isText` | a JSON leaf in an array must have its type | stricter |
| `Trial.joinsTooMuch` | a join may be refused as too large | a new excuse, but only past the manual's limit as the evaluator measures it, and tested at that limit |
| `Trial`, on stored tables | new; past 256 KiB it compares only the rows that both have | nothing was lost, but there it can't see a missing end |
| `QuantilesTest` | two more supersteps where an exchange begins | yes: still equalities |
| `HedgePolicyTest`, `VoterChangesTest` | a case added; split into four files | yes: every line is kept, and no limit or seed moved |
| `LargeResultTest` | damages the copies only once the merged runs are gone | yes: every copy is still damaged, and a second run demanded |

And for every change since the failed check. Those not listed only add cases, or follow a signature.

| Test | Change | As strict? |
|---|---|---|
| `LargeResultTest` | awaited `RESULT_LOST` for intact rows, which was the bug; now awaits `RESULT_HOLDERS_DOWN`, and forbids the other | stricter |
| `VerifierTest` | a result that looks lost after a power cut was accepted, and is now a violation | stricter |
| `WarmupTest` | looks for leftover files after each course | stricter |
| `QueryServiceTest` | waits out the longer hold | yes: still twice the lease |
| `Cut`, `Trial` | a quarter of the plain runs go to two workers; a query is also judged with its sets gathered by key | yes: the other three quarters still merge outputs |
| `LastWordTest` | the crash moved from Java code to native code, and the process lingers 5 s where a node has 1 | **no**. No test now crashes in Java code, where a worker's last word can be missed: see [running-out-of-heap.md](running-out-of-heap.md) |

## The first release's examples

Its 98 example queries ran on a cluster that it had written, and then on the same folders under this build, during and after the conversion.
96 gave the same reply. `//b + 1` is now an error in place of NaN, and a date keeps its zone; the changelog has a step for each. The export of a 30 MB document had the same MD5.
Its examples for ingest, `curl`, Python and Java ran on small inputs, and its own command line and Python client work against this build.

## The short run

`ShortRunTest` has a fixed number of faults, and no time limit but the three minutes that mark a hang. It takes two to three minutes.
