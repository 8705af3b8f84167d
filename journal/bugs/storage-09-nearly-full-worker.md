# The healer filled and emptied a nearly full worker without end

`storage/09`, found by a model testing storage.

**How it showed.** A new worker had room for part of a group. It was given 43 groups in 45 s, and changed between `up` and `full` 30 times.

**Cause.** The planner asked only whether a worker had any room. The fill failed, the partial copy was deleted, and the worker was again the least loaded with room.

**Fix.** `Receivers` takes the free bytes from the inventory, less what is promised and not yet copied. Repairs and moves go only where the whole group fits.
A disk that refuses a file all the same, as under a quota, is passed over for a time that doubles. Release 0.1.0 reports no free bytes, so its workers count as roomy.

**Cost.** None measured.

**Test.** `DiskFaultsTest.aWorkerWithRoomForPartOfAGroupIsLeftAlone`.
