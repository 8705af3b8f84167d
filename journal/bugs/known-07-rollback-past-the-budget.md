# known/7: voters that went back in time threw away commits that another still had (partly open)

**Found by** a model reading the journal and the manual against the brief.

**How it showed.** A commit is on three voters. Two are rolled back, and the third starts over 10 s late. The other four went on. With a witness in reach the catalog stopped, and both ways out discarded the commit.

**Cause.** The witnesses were heard by a leader, and so only after its first entry had begun another history.

**Fix.** They are heard before the election too (`Objection`). A voter without a leader asks the panel, notes what callers testify, and passes the furthest entry on with its votes. A candidate that has four votes has the best of four logs.
If a witness's entry lies beyond its end, it doesn't take office, and requests get `CATALOG_ROLLED_BACK` with the name of the voter to start. When that one comes, an ordinary election of five picks its log, and nothing is lost.
Within the budget a winner has every committed entry, so the rule never holds one up. It only ever withholds a win, so the gate's model is untouched.

Undoing the four voters' new entries afterwards was the first plan. It means cutting committed entries from four logs at once, with crashes in between.

The first version kept the objection in memory. An existing test restarted the four while the witness was down, and they went on, where the old stop had been in the log. It is now in a file.

**If they have gone on,** because no witness was in reach or it came after the election, there are two histories, and both may have acknowledged something. The catalog stops as before.
`catalog backup --from` now saves the late voter's history for a restore. It applies the end of that voter's log too, since a voter hears of a commit only with the next entry.

**Still open.** With no witness in reach, four voters serve the older state until one comes. No rule can prevent that. If machines 3 and 4 are rolled back whole and 5 is off, the four disks are, bit for bit,
those of a cluster that lost machine 5 and its power before the commit, and that one must recover unattended. Also, a late voter that has applied nothing which the others lack is taken for a mere laggard, and its last entry is overwritten.

**Cost.** A voter without a leader calls up to 13 nodes twice a second.

**Test.** `RollbackTest.fourThatLackWhatAWorkerHasSeen…` and `whatOnlyTheFifthKnew…`; `fourThatNobodyContradicts…` asserts the limit. `check rollback` required the catalog to stay stopped when voter 5 returned.
It now requires the lost version's answer, and `--give-up` takes the old way out before that voter returns.

**Why the rest has no fix.** Take two runs, in both of which machines 1 and 2 are down, and then the power fails. In the first, 3, 4 and 5 had committed a version, and 3 and 4 are then put back whole from images taken just before it.
In the second the power failed at the moment of those images, and machine 5 is destroyed. In both, 1 to 4 start, with the same bytes on their disks, and hear from nobody else.
The second run is within the budget, so they must serve after some finite wait. They then do so in the first too, where 5 starts a moment later.
Committing on four voters would leave a copy, but stops all writes while two machines are out, which the budget rules out as well. The first run has three faulty machines.
