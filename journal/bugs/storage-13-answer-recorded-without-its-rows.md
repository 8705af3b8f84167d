# storage/13: a fault made `store=true` give up its rows, and runs could have one copy

**Found by** a model reading the code. The second part is known/8c.

**How it showed.** After any retryable failure in storing, the first page was computed alone and recorded. That frees the pin, so if the version was removed the other rows got a final 404.
And a sort's unmerged runs were meant to have two copies, but one was accepted. A single loss then ran the query again.

**Cause.** Storing was treated as a bonus.

**Fix.** A fault now fails the attempt retryably, and the pin stays. Only a want of room or memory gives the page alone, and not if the version is gone already.
Any failed write used to be called `NO_ROOM_FOR_RESULT`. A worker that is down or draining now gives `RESULT_UNAVAILABLE`. One that is only late still counts as full: a hung disk is never marked, and the command line must go on with pages.
Unmerged runs need as many copies as the result, so they outlive two losses.

**Cost.** A stored sort writes six copies of its rows, where it wrote five.

**Tests.** `StoringTest`; `StoredResultsTest.aRunThatWaitsForItsMergeOutlivesTwoLosses` and `oneCopyOfItIsNotEnough`.
