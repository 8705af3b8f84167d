# record5/03, record4/01, the rest: a result's deletion could be half done, and its repeat got another reply

**Found by** models checking a record of requests and testing the catalog, as leads.

**How it showed.** A use between two of the deletion's commands got it refused after one form's rows were gone. A repeat after the rows were stored again got 409, so the Java client took a new ticket and deleted those too.

**Cause.** There was one command for each upload, and a repeat was known by the upload's ID, which changes with each storing.

**Fix.** Format 4 has one command for all, which is known by its ticket and its query. Its result says whether it is a repeat, since a late copy that now succeeds must not stop a later storing.

**Cost.** Until every voter is upgraded, a deletion takes one refused call and then goes step by step.

**Test.** `StoredResultsTest.norDoesOneThatAUseOvertakes…`, `LateDeletionsTest.aRepeatedDeletionOfAResult…` and `QueryServiceTest.onlyADeletionThatIsCarriedOutStopsAStoring`.
