# A purge named another document's folders for deletion

**Found by** a model that tested restores as an operator, before any release had purges.

**How it showed.** A restore forgot a rewrite of `orders` and an append to it, and `orders` was removed before the cluster had found the rewrite. A purge of `users` then failed, and told the operator to delete that acknowledged append as "files of the document".

**Cause.** A rewrite, a compaction or a conversion has no record until its switch. The purge took each one that had ended without a record as its own.

**Fix.** Such an upload is judged by its source's record (`ForgottenUploads.origin`), whichever of the three it is.

**Test.** `ClusterRecoveryTest.aPurgePassesOverWhatWasForgottenOfAnotherDocument` got `PURGE_INCOMPLETE` before the fix.
