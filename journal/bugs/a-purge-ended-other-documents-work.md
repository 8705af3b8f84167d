# A purge ended work on other documents, and missed work on its own

**Found by** a review of the design, and a run on 30 machines.

**How it showed.** A purge of one document ended another's build, and its past readers' updates of other documents. It blanked every document's refusals. But an `--into` by a user who had never queried the document could commit erased rows after the purge had ended.

**Cause.** Temporary results and uploads didn't say what they read, so a purge went by their users.

**Fix.** They [note the versions that they read](../purges-beside-appends.md#what-a-purge-ends), and the commit checks them. An export also stops at its next write once its version's files are gone, and no longer sends what it had read ahead.

**Test.** `PurgeTest.otherDocumentsLoseOnly…` and `workOnAnErasedVersion…`. `ClusterPurgeTest.ofOtherDocumentsRefusals…` asserted that an unrelated refusal loses its message. It now asserts that this one keeps it, and that one which read the document loses it.

**Cost.** One more command for each update, `nest`, `--into` and build.
