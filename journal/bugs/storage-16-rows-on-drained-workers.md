# storage/16: rows were stored on workers that had been called drained

**Found by** a model reading the code, and shown by one testing the operator's tools.

**How it showed.** Three workers were replaced while a long sort ran. `status` called them drained, the sort then put its rows on them, and the result was confirmed. Stopping them lost it.

**Cause.** A result's list of workers is fixed when its query starts. "Drained" rested on an inventory, and nothing stopped a write after that. A draft on its way had the same gap.

**Fix.** Each request for an inventory says whether the worker is draining, and from then on it refuses drafts and rows (`DrainFence`). A write is checked after its rename too, so a file is either in the inventory or unconfirmed.
The member's revision keeps a coordinator with an old view from lifting the fence. Chunks need none, since the catalog commits none on a draining worker.

Checking the holders before the result is recorded would also have saved the rows. But `drained` would still have been taken back, and the record would have waited for the healer.

**Cost.** A query that stores rows runs again if drains leave fewer than three of the workers that it began with. After `drain --undo`, a worker refuses for up to a second more.

**Left.** A worker that restarts is unfenced until the next inventory, within a second.

**Tests.** `DraftRepairTest.aDrainedWorkerTakesNoMoreUntilItsDrainIsUndone`, `norDoesItConfirmAFileThatWasOnItsWay` and `norDoesACoordinatorWithAnOlderViewLiftTheFence`. Each fails without its part of the fix.
