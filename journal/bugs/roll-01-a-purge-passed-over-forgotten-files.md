# A purge reported success while forgotten files had the value

**Found by** a model that tested restores as an operator, before any release had purges.

**How it showed.** A projection was built after a backup of the catalog. After a restore, an update and a purge that succeeded, the erased value was still in the projection's chunks on three workers.

**Cause.** The purge looked only for uploads that had ended. One that began after the backup is unknown to the catalog, and one that was open then is orphaned, and the healer keeps both. So stored results, drafts and whole new versions were passed over too.

| Option | Verdict |
|---|---|
| Delete all that was forgotten | Rejected. It may be the only copy of acknowledged data, of any document |
| Delete forgotten projections and results, which can be made again | Not built. A projection's ID is as random as a version's, and versions would still need the next row. It would shorten the list |
| Do all else, then fail and name every forgotten folder that isn't known to be another document's | Chosen |

**Fix.** `ForgottenUploads` takes an upload's document from its record, its source's record, or the segments that its manifest shares. The message lists this document's folders apart from those that may be of any, and says what deleting them gives up.

**Cost.** After a restore, a forgotten upload that shares nothing, as even an append to a small document may, makes every document's purge end with `PURGE_INCOMPLETE`, until an operator deletes it.

**Test.** `ClusterRecoveryTest.aPurgeNamesAForgottenProjectionResultAndVersion` got 200 before the fix. It deletes only the named folders, and then searches every file.
