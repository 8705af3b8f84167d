# An update that outgrew a worker's heap was retryable for ever

**Found by** a tester of erasure (erase/04).

**How it showed.** Giving each of 40,000 rows in one chunk a text of 8 KB got `OUT_OF_MEMORY`, "try again later", at every repeat on an idle cluster.

**Cause.** Queries tell a task that is too large from a heap that others have filled. The tasks of updates, `nest`, `--into` and builds didn't.

**Fix.** `TaskMemory` runs such a task again with no other of its kind. If it fails twice, and each time a third of the heap is free once it has let go, the error is the final `CHUNK_TOO_LARGE`. One try is not enough: another's work may let go just in time, which once blamed three queries in 495. A seal stays retryable, since a final error would throw away an upload that a larger heap can finish.

**Test.** `TaskMemoryTest`. The script got its final error in 2.9 s.

**Cost.** The update is refused and not carried out. Cutting a grown chunk into several would need the plan to know the sizes before the edits are read.
