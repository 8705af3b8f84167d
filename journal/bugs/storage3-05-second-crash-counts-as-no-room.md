# storage3/05: a worker's second crash counted as a want of room

**Found by** a model trying to break the fix of leads-storage/07.

**How it showed.** `NO_ROOM_FOR_RESULT` for a fault that passes.

**Cause.** Two failures up to a minute apart counted as one long one.

**Fix.** They count as one only if the worker has the same revision as a member, which a restart changes.

**Tried first.** Asking that failures follow each other within 7 s. A query that runs longer than that before it stores its rows would then never get `NO_ROOM_FOR_RESULT`, which is leads-storage/07 again.

**Cost.** One more field in a shelf's address, which earlier releases ignore.

**Test.** `StoredResultsTest.workersThatRestartedAndFailAgainAreNotTakenToHaveRefusedAllAlong`.
