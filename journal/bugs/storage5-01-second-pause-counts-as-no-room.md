# storage5/01: a worker's second short pause counted as a want of room

**Found by** a model trying to break the fix of [record4/02](record4-02-download-beside-a-silent-worker.md), which caused it.

**How it showed.** A worker was paused for 9 s, ran for 14, and was paused again. A download then got `NO_ROOM_FOR_RESULT` on empty disks, which the Java client doesn't retry.

**Cause.** A put that was given up after 4 s of silence had the code of a refused connection. Two of those, 20 to 60 s apart, count as one long refusal unless the worker has restarted. This is [storage3/05](storage3-05-second-crash-counts-as-no-room.md) with pauses for crashes.

**Fix.** Silence has a code of its own, which always counts as passing. A lasting cut ends the connection, and the failures after that count as before.

**Cost.** None.

**Test.** `RemoteKeepingTest.twoPausesAreNotOneLongRefusal`.
