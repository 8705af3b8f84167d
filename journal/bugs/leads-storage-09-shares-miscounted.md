# leads-storage/09: the shares of the disk missed repairs, and counted some results twice

**Found by** a model reading the code.

**How it showed.** Rows that the healer copied in didn't count until a restart. Two coordinators that stored one result kept both sets for an hour.

**Cause.** Only `put` told `ResultSpace`, and the later record replaced the earlier without ending it.

**Fix.** The store reports every file of rows. An attempt that finds that another has been recorded meanwhile drops its own files.

**Cost.** Repairs count, but no share refuses them. Two attempts that end in the same instant still both stay.

**Test.** `ResultSpaceTest.whatTheHealerCopiesInCountsToo`, and `StoredResultsTest.ofTwoAttemptsSideBySideOnlyOneKeepsItsFiles`.
