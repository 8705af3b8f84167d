# known/6: two lost machines can leave the catalog stopped (6b fixed, 6a by design)

**Found by** a model reading the journal and the manual against the brief.

## 6b: a newcomer that missed the news of its seat

**How it showed.** A replacement's newcomer is cut off just as it gets its seat, and two other voters die. No leader was elected, even once the newcomer was back in reach.

**Cause.** Two things. Ratis refuses every vote until a leader has told the newcomer of its seat. And the gate treated its disk as one that might be old.

**Fix.** An ID that was drawn in this boot has no promise to forget, so it is admitted from the start. The gate's model had always begun with the newcomer admitted. `RaftEndpoint` answers its pre-votes,
and at the real ballot hands Ratis a heartbeat that ends the wait. Doing that at the pre-vote would not do: for one timeout Ratis then believes in the old leader, and at the next it closes a voter that its log doesn't name.

**Cost.** None seen. While the newcomer stays out of reach it is a third loss, as any voter would be.

**Test.** `VoterChangesTest.aNewcomerThatMissed…`.

## 6a: two voters are out, and a third restarts

Requests get retryable errors until a fourth returns or an operator overrides.

**Done.** A voter that restarts only its Ratis server, as `VoterListGuard` makes it do, now counts on: its process has held the folder throughout. `up` gives the override itself where the other two are known to be empty (operator/15).

**Why the rest can't be fixed.** Take five machines, A to E, and any protocol.

1. D and E are cut off. That is within the budget, so A, B and C must acknowledge a version, and only they can know of it.
2. The links mend. A dies, C restarts on an image from before the version, and B is slow to restart. Two machines are lost, A and C, since any process may restart on top of the budget.
3. C, D and E now hold exactly what they would if A and B had died before the version, and C had merely restarted.

If they go on in the second case, they go on in the first, however long they wait, and answer from before an acknowledged version. Witnesses don't help, since those that saw it are on A, B and C.
It would take something on C that an image can't roll back, such as a hardware counter, or an upper bound on a restart. The design chooses safety, and names this case.

**Test.** `VoterHealthTest.threeVotersOfWhichOneRestartedWaitForAFourth` asserts the refusal, and that a fourth voter ends it.
