# Automatic projections took the room that repair needs

**Found by** a tester of limits (limits/02).

**How it showed.** On four disks that were 60% full, one grouping query a document filled the rest with projections. After a loss, 45 to 60 chunks stayed on two machines, and every append was refused.

**Cause.** The budget was a share of each document's size. Nothing looked at the disks.

**Fix.** `ProjectionRoom` works out, once a second, what would be free if the two largest machines were lost too and the data grew by a tenth. It counts only room that could take three copies on different machines. While that is negative, it stops the automatic builds, and then gives up the projections that save least a byte, each for an hour.

Two other rules were weighed. Giving way only once a repair finds no room makes the repair wait for deletions, with data at risk. A threshold for each worker lets one failing disk, which reports no free space, wipe out every projection of a large cluster.

**Tests.** `ProjectionRoomTest` has the arithmetic. With real disks of a fixed size there is only the tester's script: the copies were back, and an append was taken, 12 s after the kill.

**Cost.** Four machines keep automatic projections only below 68% of their disks, and a large cluster below about 90%. A build's size isn't known beforehand, so one that can't fit is begun and stopped, once an hour at most.
