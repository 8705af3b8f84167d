# windows/03: a stored sort's merge wasn't resumed after broken connections

**Found by** a model testing the clients. At one reset a second, 2 of 56 stored sorts got the retryable `RESULT_UNAVAILABLE`, "no worker could sort the result". At five a second, 13 of 40 did. The retry runs the query again.

**Cause.** `WorkerShelf` tried a merge once on each of up to four workers, and each block once on each machine. Unlike a superstep, it didn't ask again a worker that had only lost a connection.

**Rejected.** More rounds of the whole merge. By the code they would go on beside a worker that is down, until the others count it as refusing. That turns the error into
`NO_ROOM_FOR_RESULT`, which the Java client doesn't retry.

**Fix.** `RemoteKeeping` repeats a put or a merge whose connection broke, if the worker then answers a ping. The ping doesn't wait for a connection, so a dead worker still fails at once.
There are at most three repeats, and none after a break that comes over 5 s after the first. Reads are left alone, since each has three copies to ask.

**Cost.** Nothing without a fault. A failure beside a worker that is cut off can take 3 s longer, for the ping. A merge may run twice on one worker, and its spare files go with the result.

**Test.** `BrokenMergeTest.isResumedAfterABreakOnEach` and `RemoteKeepingTest.aPutIsRepeated…` fail without the fix. `goesOnToTheLastWorker` now has its workers time out, since a break would no longer make it go on.
On five workers, under some 3,700 resets and then kills, 16 of 67 requests got a retryable error before, and 6 of 74 after. That was one run each on a loaded machine, so it shows little.
A model testing the fix ran 26 stored sorts under about 2,100 resets: 25 were right, one got a retryable error, and none got "no worker could sort". At its highest rate a result took up to four times its usual space on one worker; it didn't measure that before the fix.
