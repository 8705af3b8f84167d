# record10/03: a write that got `VERSION_MISMATCH` was stored later

**Found by** a model recording requests under faults.

**Cause.** The refusal closed only its own attempt, so a held-up copy committed once the newer version was removed. And a key with an open upload forgot a condition that failed.

**Fix.** The refusal closes every attempt. From format 6, an open upload without a condition takes on one that fails.
At first it stayed open, so a late copy that named it committed once the newer version was removed (record11/03). It now ends.

An open upload whose own condition holds is left alone by another that fails, or a late copy of an earlier run could end it. It can commit only under its own condition.

**Cost.** What that upload had saved must be sent again.

**Test.** `RivalRequestsTest.aFailedConditionEndsEveryAttemptAtItsUpload` and `UploadsTest.andSoItDoesIfTheKeyHasAnOpenUpload`.
