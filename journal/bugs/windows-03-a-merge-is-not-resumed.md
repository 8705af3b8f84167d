# windows/03: a stored sort's merge isn't resumed after broken connections (open)

**Found by** a model testing the clients. At one reset a second, 2 of 56 stored sorts got the retryable `RESULT_UNAVAILABLE`, "no worker could sort the result". At five a second, 13 of 40 did. The retry runs the query again.

**Cause.** `WorkerShelf.merge` tries a merge once on each of up to four workers. Unlike a superstep, it doesn't ask again a worker that only lost a connection.

**Not fixed**, and no fix was tried. More rounds would be simple, but by the code they would go on beside a worker that is down, until the others count it as refusing. That turns the error into
`NO_ROOM_FOR_RESULT`, which the Java client doesn't retry. A fix has to tell a reset from a death, as the scheduler does with pings.

**Test.** `BrokenMergeTest.isResumedAfterABreakOnEach` is expected to fail.
