# operator7/02: a node whose folder was deleted under it passed for full, and `up` never mended it

**Found by** a model testing the operator's tools.

**How it showed.** The voter said that its disk was full and waited for ever. The worker showed as `full`. `up` started neither, as their processes lived. No data was lost, and `status` said "at risk".

**Cause.** A missing folder has no free space. A worker takes nothing once its disk's label is gone, and only a start draws a new disk ID. `up` started only nodes that had ended.

**Fix.** `up` kills a node whose folder lacks the lock file, a worker's `data/holdings`, or a voter's `seat` and log, and so starts it again. A voter that fails and finds its folder gone stops, and says so.

**Left.** Without `up`, such a worker still shows as `full` until it is restarted. Having every node exit when its lock file goes was rejected: a cleaner of old files could then stop them all, and a supervisor would start
a worker whose disk was unmounted on the bare mount point.

**Cost.** None.

**Tests.** `LocalClusterTest.aNodeThatHasLostItsFolderIsRestarted` and `VoterHealthTest.aVoterWhoseFolderIsGoneStopsAndDoesNotWaitForRoom`.
