# operator/04: the voter with the given-up log won every election

**Found by** a model testing the operator's tools.

**How it showed.** Four voters went back in time while the fifth was down, and the operator accepted the loss. At the next start of all five, nothing was served, for good.

**Cause.** Raft's vote compares last terms, and the voter that did *not* go back in time has the later one. It was elected, found all four followers foreign, and so could commit
nothing, not even the report of the fork. Only a leader could dismiss a voter.

**Fix.** A request for a vote carries the candidate's last applied mark, as each reply already did. Of two voters, the one that has applied more can tell whether the other's mark is in
its history, so both ends check, and a conflict counts as no answer. The four then go on after 10 s as if the fifth were down, and their leader reports or dismisses it as before.

The report suggested refusing only marks that an operator has given up. That leaves the same outage *before* `resume`, where it also prevents `resume`. So the rule is about any conflict.

Two more things were needed, both seen by reading:
- The four's leader would never have been admitted. It waits for the fifth unless that is silent, and the fifth answers heartbeats. `Attendance` now takes a foreign peer for silent.
- A voter that is still replaying its log shows a mark from before the fork, and would vote, or let its log be overwritten. It now takes no Raft call until it has applied what its log says is committed.

**Our first fix was not enough.** Its test passed, and the script failed once in two runs. Only requests for votes carried a mark, and the leader judged its followers as before. It can't judge a mark
that lies between what it has applied and the end of its log, and a leader that isn't admitted applies nothing more. So with logs of nearly equal length it waited for the fifth voter for good.
A test that sets the lengths confirmed that guess. Appends now carry the mark too, and a voter that finds a conflict says so in its reply, without showing the call to Ratis.

The same fix covers tools/01, which a second model testing the operator's tools found: one file restored twice, and a voter that returns on a disk from between the two.

**Cost.** 10 s more for that one recovery. A restarted voter answers its peers only after its replay, of at most about 4,000 entries. One more field in Raft's calls; an older voter ignores it.

**Test.** `RollbackTest.aVoterOfAnotherHistoryWinsNoElectionWithItsLaterTerm`, before and after a `resume`, with either side ahead.

**Left.** Two restores of one file give the same voter IDs. A voter that missed the second, against step 1 of the manual, can be elected before the second has an entry of its own, and undo it. Not run.
