# Changing voters: the old ones keep their say

Three fault runs in a row had found bugs in replacing a voter, each by luck of timing. So we read the path through Ratis 3.3.0's
source and added it to the [vote gate's model](vote-gate.md).

## The hole

Raft changes voters with a *joint* entry, which needs a majority of the old voters and of the new. Only when that is committed may a
leader append the entry that names the new voters alone. But a Ratis leader's first entry always names the new voters alone
(`LeaderStateImpl.StartupLogEntry`), whether or not the joint entry is committed.

Say f replaces e, and the joint entry reaches only a, b and f. One of them is elected, with votes from both sides. From then on
a, b and f commit by themselves, while c, d and e, who never heard of the change, elect a leader of their own. No disk need be old.
It takes a replaced voter that still runs, such as one that was paused or cut off.

We saw it in the source first. The model then gave the schedule in 8 s, and on real voters a, b and f committed.
No fault run had hit it.

## Options

Only the last two were built.

| Option | Why not |
|---|---|
| Add the new voter, then remove the old | Adjacent majorities meet, but four restarted voters of six meet three of five in one voter, which may be the old disk. A crash between the steps leaves two voters with one name |
| Remove, then add | The same gap for the gate, and a crash between the steps leaves no seat to ask for |
| Patch Ratis | A fork to keep |
| Hold back that leader's commits until most old voters have its first entry | Not enough: the model loses a commit, since the next election or admission again asks only the new voters |
| **Hold back commits, elections and admissions while the log has a joint entry that is not known to be committed** | |

The rule stores nothing. The joint entry names the old voters, and a voter reads it from the uncommitted end of its own log.
Ratis no longer calls the voter that leaves, so in that window it counts as lost.

## The model

It has six voters, and any leader may begin the one change, including the leader that leaves. At first only a newly elected leader
skipped ahead, as in Ratis. The schedule that breaks the weaker option then needed three campaigns, and the search had not found it after 7 minutes.
Letting any leader skip ahead covers more schedules with fewer steps: it takes 6 s.

With the whole rule, no violation:

| campaigns | entries | rollbacks | old disks at once | quorum | states | time |
|---|---|---|---|---|---|---|
| 2 | 3 | 0 | 0 | four | 9.2 million | 24 s |
| 2 | 4 | 0 | 0 | four | 67.1 million | 184 s |
| 1 | 3 | 1 | 1 | four | 12.4 million | 31 s |
| 1 | 4 | 1 | 1 | four | 115.6 million | 291 s |
| 2 | 2 | 1 | 1 | four | 37.2 million | 81 s |
| 1 | 2 | 2 | 2 | five | 12.9 million | 27 s |

Each ran on one core of a busy host. The model checks safety only, and has no second change and no snapshots.

## Found on the way

| Fault | How it was found | Fix |
|---|---|---|
| A snapshot carries the leader's latest voters. If that entry follows the snapshot, the next batch makes the receiver forget it and go back to voters from before the snapshot | reading; a test reproduced it | send the voters as of the snapshot |
| Ratis takes those voters even from a call that it refuses, such as a paused leader's | reading | withhold them from a voter whose log has got that far |
| A voter with an abandoned joint entry refused its vote to the voter that would have left, though that might have the only complete log | reading; a test reproduced it | treat it as any unknown candidate |
| A leader that reached only a minority never stepped down, and those followers refused every vote | the first test hung for 10 minutes | it resigns after a second without a majority |
| A busy leader that gave away its own seat deadlocked while Ratis closed it, and its voter answered nothing for 60 s | one run of a test took 74 s instead of 13 | interrupt that thread once the files are closed |
| A voter that an unfinished change would unseat was closed by Ratis at each election. We took that for a failed disk, and the second time the node exited | reading | start it again |
| `catalog replace` failed with `NOT_A_NEW_VOTER` if a new leader had abandoned the change, and the newcomer still counted on it | replacing running voters while links fail at random | wait for the newcomer to start afresh |
| A catalog of one voter showed as `recovering` for ever, though it worked | `StoredFolderTest` | it admits itself |

Ratis checks for a lost majority only when its event queue is idle, and our appender posts an event for each heartbeat. Posting fewer
would not help a leader that keeps getting commands, so the check is ours. It counts ten checks, not time, so a pause deposes nobody.

## A batch that overwrites

The reading missed one, and a fault run found it. A leader was cut off with entries of its own, while its successor replaced a voter. It caught up
in one batch. Ratis notes a batch's voters first and truncates the log afterwards, and the truncation drops all voters from that index on. So its log had the change
and its memory didn't. When it led again, it wrote the old voters into the log.

| Option | Why not |
|---|---|
| Truncate the log ourselves beforehand | it would bypass Ratis's check of the sender, and its clean-up of waiting requests |
| Hand Ratis the batch twice | the voter would have the wrong voters while a whole batch is synced |
| **First hand it the batch up to the first overwritten entry, committing nothing, and then all of it** | |

That left a gap, found by reading: if that one entry is itself the change, and a newer leader appears between the two calls, the change is forgotten.
So a voter asks for no votes during the two calls, and if the second fails after such an entry, it asks for none until it has restarted and read its voters from the log.
Locking out the newer leader instead wouldn't do, since the voter's own campaign also ends a term.

Review found a third way. A leader that isn't yet deposed can add an entry after our search for overwritten ones, and the batch then takes the plain path. With that timing
forced through Ratis's test hook, it was elected again with the old voters in three tries of three. A batch of a newer term is now preceded by an empty one, which
deposes it; the same three tries then kept the change.

### One guard in place of those three

Three ways found one after another said that there might be a fourth. `VoterListGuard` now compares Ratis's voters with the last ones in the log, or the last applied, before a vote is asked for or granted,
and ten times a second. If they differ the voter stays out of elections and restarts, with a line in its log, at most every 5 s. That replaced the two-step write, the empty batch, the three-state flag and the special answer to a late copy of a batch.
The probe is now a test, and it asserts that Ratis does forget. The test of a two-step write whose second step fails went with that write.

The price is a restart, of about a second, for a deposed leader that catches up across a real change of voters. Forgetting a leader's first entry is far more common, but that repeats the voters, so it is ignored.
One guard had to stay: Ratis writes a snapshot's voters to the file that a restart reads, so a restart would not mend a late copy of a snapshot.

## Left as it is

A newcomer can't vote until a leader has told it that it has its seat. If it is cut off at that instant and two other voters then die,
no leader can be elected. That is three losses, if the seat counts as lost until its new voter is a follower, and the manual now says so.

## Reflection

The appender used to clear a private buffer of Ratis's. It now gathers its own batches, through public methods. The timeouts still set
two private fields, since Ratis builds them once from its settings. A test checks that they took, and another fails on any other release of Ratis.
