# A purge's catching up broke backups, multiplied copies and failed updates

**Found by** a tester of [the fix](../purges-beside-appends.md), before any release had it (purge2/01 to 04).

| How it showed | Cause | Fix |
|---|---|---|
| After a purge beside appends, no backup of the data could be restored. A catalog backup from the middle of it lost every appended version | Older versions named the newest one's chunks. Both kinds of restore rest on the rule that a version names only older ones, which nothing had checked | The catalog refuses such a rewrite, and the versions in between go oldest first |
| After its coordinator had died, 11 appends of one row turned 11 MB into 99 MB | Only the kept and the latest version's chunks were remembered, and both were done | Every round's are. A coordinator with none begins with the oldest |
| An update that outlasted the rewrite got the final `NO_SUCH_VERSION` for a listed version | It started over only if its version was gone, and not if its files were | It compares the files |

**Tests.** `PurgeTest.versionsThatAreAppendedMeanwhile…`, and `ClusterPurgeFaultsTest.aCoordinatorThatTakesItOver…` and `anUpdateOfTheKeptVersion…`.

**Cost.** What is appended during a purge is written twice.
