# catalog4/01: a failed `If-Match` was forgotten, and a retry committed over the newer version

**Found by** a model testing the catalog. The fix of record3/02 had caused it.

**How it showed.** A resume without `If-Match` got `VERSION_MISMATCH`. If that reply was lost, the retry stored its version over the newer one, and exited 0.

**Cause.** The refusal ended the upload, and the condition was only the upload's. The ID's next upload had none. The same held after a refused commit, and after a lease had run out.

**Fix.** From format 4, an ID's next upload takes over the condition of its last, unless it brings its own. Only a user's abort of an open upload drops it.

**Cost.** To store without a condition after one has failed, use a new ID. The fix is off until every voter is upgraded.

**Test.** `UploadsTest.aKeyKeepsItsConditionHoweverItsUploadEnds` and `aConditionThatStillHolds…`.
