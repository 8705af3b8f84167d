# record2/03: a result was shown with one copy while every worker was up

**Found by** a model checking a record of clients' requests.

**How it showed.** Two workers of three were down when a long sort began, and back before it ended. Its files had one copy, `status` was clean, and one lost disk took the result.

**Cause.** [Lost machines excuse copies](console-04-no-room-after-two-losses.md), and that was worked out once, at the query's start. The first fix for that list of workers, [the drain's fence](storage-16-rows-on-drained-workers.md), didn't touch this.

**Fix.** The excuse is worked out again from a fresh view before the result is recorded. If it has shrunk, the attempt fails retryably, and the next has three copies.
If the workers return just after the record, each is a risk in `status` until the coordinator has looked at it and taken a new census.

**Cost.** Such a query runs again. Waiting for the healer would take 5 to 20 s and then the copying, and a coordinator can't tell when its census has every file.

**Test.** `StoredResultsTest.workersThatHaveReturnedExcuseNoCopy`, and `InspectorTest.aWorkerThatWasTakenForDeadIsLookedAtAgain`.
