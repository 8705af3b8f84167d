# projections/04: a respelled key lost the refusal on versions

**Found by** a model testing projections.

**Cause.** The fix of 01 binds `number(.)`, which is what switches that refusal off.

**Fix.** Groups by such a key with a version's name aren't served.

**Test.** `PlansTest.versionsThatAreNumbersAreLeftToTheSourceIfTheyWouldBeRespelled`.
