# The healer never gave up on a worker that it had chosen

`history/03`, found by a model checking recorded histories.

**How it showed.** A worker could be called, but its own calls were dropped. Repairs and drains that chose it never ended, and it stayed the least loaded, so it was chosen first.

**Cause.** A failed fill was only logged. The planner counted any assigned disk with room as a future copy.

**Fix.** `Setbacks` remembers since when each holding's fills have failed. After the repair delay the planner recruits another worker, and makes the failing one
its last choice for 15 delays, twice as long each time. It does so only with a complete copy in sight: otherwise a lost file would have had every worker recruited in turn.

That alone would not have worked with the default timeouts. A pass that waits for such a worker outlasts the healer's lease, and the next healer starts with no
memory. The lease is now renewed beside the pass, and a worker's queue stops after 10 s even if nothing was filled.

**Cost.** A worker that failed gets no rebalancing for five minutes or more after it is mended.

**Test.** `DiskFaultsTest.aWorkerThatCannotTakeCopiesIsPassedOver`, with a cut link and with a drain.
