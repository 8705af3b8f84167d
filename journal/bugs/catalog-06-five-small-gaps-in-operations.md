# catalog/06: five small gaps in operations

**Found by** models testing the operator's tools, as leads that they had no time for.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A drill from a backup of the first format could delete a live worker's copies, until its format was raised | Its coordinators know no epoch, and the fence let that pass | A worker that knows its own epoch deletes nothing for them | `ClusterIdentityTest.aCoordinatorOfAnOlder…` |
| `catalog replace NO-SUCH-NAME ADDRESS-OF-A-VOTER` exited 0 | It looks like the repeat of a replacement under a new name | It is refused if that voter is a founder, which replaced nobody. For any other, the catalog can't tell | `VoterHealthTest.aReplacementOfNobody…` |
| `catalog backup LINK` replaced the link, and left its target stale | The file is renamed into place | The link is followed first | the same |
| `workers` on a used worker's settings put new workers inside its `data/` | Both layouts have that folder | It is refused | `EndToEndTest.manyWorkersAreNot…` |
| A power cut could lose a new segment of the log, on a file system other than ext4 or XFS (known/20) | Ratis syncs the file but not its folder | The state machine's hook before each sync does, once for each segment. That costs one `stat` for each sync | `SegmentNamesTest`; no test cuts power on such a file system |

The archive of classes is now synced before it is renamed, too.

Two leads changed only the manual. After a leak, a fresh `init` leaves the catalog's tokens as they are, so the steps now say to replace them. And voters that are restored with different `catalog` settings
lose nothing, since any two sets of four among five running voters meet, but one whose address the leader has wrong never joins.
