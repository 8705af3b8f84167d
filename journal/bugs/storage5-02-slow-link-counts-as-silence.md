# storage5/02: a worker behind a slow link was taken for silent

**Found by** a model trying to break the fix of [record4/02](record4-02-download-beside-a-silent-worker.md), which caused it.

**How it showed.** With one of three workers held to 8 Mbit/s, a sorted result of 1.2 million rows failed in three attempts of three. Before that fix it was stored in 53 s.

**Cause.** The ping went over the connection that carried the rows, and waited behind over 3 s of them.

**Fix.** The ping has a second connection. Counting any recent reply as an answer was weighed, and not built: puts that share a slow link all end late together.

**Cost.** One more connection to a worker whose copy is over a second late. It closes when idle.

**Test.** `RemoteKeepingTest.aPutWaitsForASlowLink`.
