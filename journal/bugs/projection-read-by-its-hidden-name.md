# A projection could be read by its hidden name

**Found by** a model that tested projections as a user, before their release.

**How it showed.** A token for `*1` got 404 on `doc('salaries-x')`, but read its values by `doc('~salaries-x~f71f9b54~1')`.

**Cause.** The routes refuse such a name and collections stop before it, but `doc()` took any string. The token's glob was matched against the hidden name.

**Fix.** `QueryVersions`, where every name in a query is resolved, treats a hidden one as missing for everybody.

**Test.** `ClusterProjectionsTest.itIsInNoListAndItsFilesGoWithItsDocument`.
