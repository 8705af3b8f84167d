# record4/02: beside a silent worker, a download stalled every other query

**Found by** a model checking its record of requests against the promises.

**How it showed.** With one of three workers cut off, another user's `count` on two elements waited 24 s.

**Cause.** A task that stores rows waits on its own thread for three copies. With no spare machine it waited until the connection was given up, and soon every thread did.

**Fix.** While a copy is late, the task pings that worker each second, and gives up on one that doesn't answer within 3 s. A shorter timeout for the copy itself would fail results on slow disks.

**Left.** Other queries may still wait those 4 s. A worker that answers while its disk hangs can hold the threads for 30 s, until it counts as full.

**Cost.** With no spare machine, a pause of over 4 s can fail the attempt to store, where it used to be waited out. One new call, which earlier releases refuse.

**Test.** `RemoteKeepingTest`.
