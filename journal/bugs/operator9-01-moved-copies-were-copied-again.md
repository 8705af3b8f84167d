# operator9/01: after a restore, moved copies were copied again onto their own disks

**Found by** a model testing the operator's tools. It backed up, replaced three workers, and restored. Disks that were two thirds full stayed "at risk" for good, full ones answered no query, and roomy ones kept twice their share.

**Cause.** A folder's name has the generation at which its disk joined the group. The healer took a folder from the forgotten history only as a source, and never deleted one whose generation was above the group's.

**Fix.** The healer counts a complete folder where it is. After a restore no folder counts as having left its group until the group has three copies again. Its generation is then raised to the restore's epoch, which is above any forgotten one, and the rest are deleted.

**Rejected.** Adopting only folders above the group's generation. Workers register one by one, and the first adoption would raise it past the others. Adopting any folder is unsafe, since a late request may be deleting it.

**Cost.** One more change in the catalog for a group with such folders. A draining worker's are still only a source.

**Test.** `RestoredCatalogTest.copiesThatHaveMovedAreUsedWhereTheyAre`.
