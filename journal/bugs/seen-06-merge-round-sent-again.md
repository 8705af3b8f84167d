# seen/06: after a worker was lost, the whole merge round was sent again

**Found by** a model that killed workers during exchanges. In 4 of 5 trials the timeline had every task of the merge round twice.

**Cause.** Every partition needs a part of every holder's runs, so each unfinished one failed when a holder went. Three things were wasted. A round was sent though a
holder was already known to be gone. Each thread threw away the merge that it had in hand. And a task with several tables merged the first in full before it failed on the second.

**Fix.**
- Before a round the driver pings the holders that the scheduler doubts, and makes the silent ones' runs again first. With no doubts that costs no call.
- A task that loses a holder adds the replies that are on their way, and leaves its `Merge` in the `RunStore`. The next attempt fetches only the lots that it lacks.
  A merge is resumed only while every lot in it still counts: otherwise a holder that was given up later would be added twice.
- A partition stays with its worker from one attempt to the next (`Reducers.among`).
- Once a task has lost a holder of any table, the worker's others return before they merge anything.

Tasks that wait for the new runs were rejected, since they would hold the threads that must make them. Writing the half merge as a run was too: reading it back costs what merging did.

**What stays.** Unfinished partitions are still *sent* again, because they have to be told where the new runs are, so the timeline still lists them twice. A merge is dropped if the
worker's memory for runs is full, or if the scheduler moves its partition. With 400,000 keys on four workers of one thread, the first attempt had about a third of a calm round's task time both before and
after, on a host too busy to show a gain.

**Cost.** A doubted holder delays a round by a ping. No message changed.

**Tests.** `CutOffWorkersTest`: `aDeadWorkerCostsNoOtherWorkersPartition`, `whatWasMergedBeforeALossIsNotFetchedAgain` (fails if nothing is resumed) and
`aMergeWithRunsThatWereGivenUpIsNotResumed` (a wrong sum if everything is). `ReducersTest`.
