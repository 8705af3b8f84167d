# A disk that comes back after its seat has gone to another

An emptied voter takes its seat under a new ID. The history checker then put back a copy of the folder from before
the wipe (seeds 66 and 67). That disk believed it had a seat, so it asked for none, and no leader wrote to its ID. One
stayed `recovering`; Ratis shut the other down when it campaigned.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| One ID for each seat, and an empty disk is a rollback to the start | The gate would allow it, but a survivor from before a restore, whose log is another history, would then count |
| Keep the old log under a new ID | The same: the log may not be this cluster's |
| Discard the log on a peer's word, such as a call addressed to another ID | That peer may itself be the old disk |
| **Ask the leader, which answers after committing an entry** | |

## The rule

- An ID asks for a seat only in the boot that drew it.
- Any other voter that no leader has admitted, or that has no leader, asks once a second whether it has a seat.
- A leader says no only if its voters lack the ID both before and after it commits a new entry.
- The voter then moves its log to `retired`, draws an ID and joins as an empty disk does, in the same process.

The vote gate's rule is unchanged, and so is its model. The log that is set aside belongs to an ID that a committed
change has removed, so no quorum can need it. That argument is on paper.

`LostSeatTest` puts back a founder's disk, a disk copied while it was joining, and a later one. Seed 66 then passed
its 36 faults, and the logs show that the same rollback came up in it. Our first version of the test failed for a
reason of its own: the newcomer was stopped before it had the seat, so the founder still held it.

## A second hole, found by reading

Ratis refuses to vote for a candidate that is not among the voters it knows. Raft doesn't, and for a reason: after two
voters were replaced, they alone had the last commit, and two others were rolled back to before the change. All five
were up, and no leader was elected in the 30 s that the test waited; none ever could have been.

A voter now asks Ratis for that vote in its own name, which uses up the term's vote, and passes the answer on. It does
so only for a log newer than its own and a term that it hasn't seen.

## Three more, found by repeating the check

A run of 556 faults had no trouble with voters. The next, on starved cores, met three faults within 25 minutes. Each now has a test that
failed before its fix.

| Fault | Cause | Fix |
|---|---|---|
| A voter exited while it was being seated | Ratis had begun to close its server, so our close returned at once, and the restart found the folder locked | wait for the close to end |
| Its successor then got no seat | a leader checks its 20 s limit on a newcomer only when idle or when the newcomer replies | prompt the check whenever a call to a newcomer fails |
| A voter that had been paused for 66 s was elected, and undid a committed replacement | Ratis forgets every change of voters after a batch's first entry, even if the batch is a late copy and the log keeps them | answer such a copy as a heartbeat |

The third is the worst, as a leader with stale voters could count a false majority. No answer was wrong in that run. The test shows
that a late copy has this effect; that it was the cause in the run is inferred, and needs the voter's commit index to have lagged its log.
All three concern changes of voters, which the model then left out. [Adding them](changing-voters.md) found more.
