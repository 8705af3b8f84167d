# Two losses of four stopped large downloads

`console/04`, found by a model testing the console.

**How it showed.** With two of four workers down, a large download failed with `NO_ROOM_FOR_RESULT` everywhere but in the command line, which fell back to pages. With two disks
full, the later pages of a sorted table failed too (`record/04`, found by a model checking a record of clients' requests).

**Cause.** A result needed three machines that take files, though two losses are within the budget.

**Fix.** Each machine that is dead or full excuses one copy, if fewer than three remain. Copies and lost machines still add up to three, so the result survives whatever is left of
the budget. `status` says that it is at risk until the healer has made the third copy. A draining machine excuses nothing.

**Cost.** Until the workers are marked dead or full, about 10 s, the refusal remains. So it does when a user's share is full.

**Test.** `ClusterResultRepairTest.itIsStoredAfterTwoLossesOfFourAndIsAtRiskUntilItHasThreeCopies`.
