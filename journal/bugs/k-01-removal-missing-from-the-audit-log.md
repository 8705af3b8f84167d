# k/01: a kill left a removal out of the audit log

**Found by** a model that read the code.

**Symptom.** By reading: a coordinator that is killed just after the catalog took a removal leaves no line of who asked for it.

**Cause.** A request's only line was written at its end.

**Fix.** A request that may change something has a line before it starts too. That has the status 102, so every line keeps the same fields.

**The first fix fell short.** A change waited half a second for that line to be synced, and then went ahead. It also went ahead at once if the write or the sync failed, or if the disk had hung before. So a slow or full disk still let a removal go unrecorded.

**Second fix.** A change starts only once its line is synced, and otherwise gets 503 `AUDIT_UNAVAILABLE`, on which clients go to another coordinator.

- It waits up to 5 s. Half a second would refuse changes on a disk that is only slow, where a sync of the file and one of its folder can each take that long.
- While a line is overdue, later changes are refused at once, so a hung disk collects no requests.
- Changes share syncs. Each used to queue one of its own, which was harmless only because nobody waited for it.

**Cost.** Twice the lines for changes; none for queries. A coordinator with a full or hung disk takes no changes, removals included.

**Test.** `AuditLogTest`, with syncs that are slow, fail and hang, and `ApiServerTest.aChangeThatCannotBeAuditedDoesNotStartButAQueryDoes`. They cut no power.

**Not done.** Other lines are synced within about a second, and a power cut can lose those. To sync before each reply would add a sync to every query, on the disk that its voter uses.
