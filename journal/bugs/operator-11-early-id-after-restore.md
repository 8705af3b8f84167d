# operator/11: after a restore, an ID that was asked early was never answered

**Found by** a model testing the operator's tools.

**How it showed.** The backup was from before a conversion. An ID pinned before the new switch got `MANIFEST_UNAVAILABLE` on every retry, while new IDs were answered.

**Cause.** A repeated pin preferred the old upload while its state said that it had files, and renewed the hold that kept it in that state.

**Fix.** It prefers the converted upload. Releasing the old hold at once could delete files under a running attempt, and letting it lapse would keep `status` warning about them for ten minutes. So it becomes a hold of 30 s,
and an attempt that still runs renews that itself, as an export does.

**Cost.** It holds from catalog format 3, so not while a voter runs an earlier release. If the version is also removed, a long attempt on the old files is run again on the new.

**Test.** `QueryServiceTest.aRetryLeavesFiles…` and `anAttemptThatRunsOn…`. `ConversionTest.aQueryAndAnExportKeep…` had required the old choice. It now requires the new, and that the old files stay readable and then go.
