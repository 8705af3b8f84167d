# catalog/03: trying out the way back on spare machines deleted the upgraded cluster's files

**Found by** a model trying to break the fix for operator/12.

**How it showed.** A backup was restored with the earlier release beside the upgraded cluster. An `rm` there deleted the live copies.

**Cause.** The fence let any call without an epoch through, as workers send none. Neither does an older coordinator.

**Fix.** A deletion without an epoch is refused. Other calls pass, or old coordinators would take upgraded workers for dead in the middle of an upgrade.

**Left.** Such a drill can still read live files and add copies. Workers of an earlier release have no fence at all, and the manual says so.

**Cost.** During an upgrade, files are deleted from upgraded workers only once an upgraded coordinator heals.

**Test.** `ClusterIdentityTest.aCoordinatorOfAnOlderReleaseDeletesNothing`.
