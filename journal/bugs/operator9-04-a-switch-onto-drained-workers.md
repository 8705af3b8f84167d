# operator9/04, record9/01: a compaction switched a version onto drained workers

**Found by** two models, testing the operator's tools and recording a load. A coordinator was cut off in mid-compaction. Three workers were drained and stopped. Its switch then arrived, and the good files were deleted.

**Cause.** A commit refuses a draining worker, and a switch didn't. No drain waits for a conversion's files.

**Fix.** From format 6 the switch makes the same check. Entries of earlier formats must replay as they did, so there the leader refuses the command before it enters the log.

**Cost.** A compaction that meets a drain is tried again.

**Tests.** `SegmentsTest.withoutARestoreAVersionSwitchesOnlyToThreeCopiesThatStay` and `noRestoredVersionSwitches…`, in formats 5 and 6.
