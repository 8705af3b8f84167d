# history/01 and storage/08: a drained and stopped worker was never taken for dead

**Found by** two models, one checking histories of requests and one testing storage.

**How it showed.** After three workers were retired by the book, a download got `RESULT_UNAVAILABLE` and a resumed upload `NO_SOURCE`, for good. Killing them instead did no harm.

**Cause.** `DRAINING` and `DEAD` were values of one field, and the monitor left a draining worker alone.

**Fix.** A draining member keeps its health in a second field, and every question goes through `MemberStates`. The plan was a `draining` flag beside the state. That would have needed a migration, and coordinators of the
earlier release would have taken a flagged worker for an active one. With the drain left where it was, stored records and older readers are right as they are.

Undoing a drain now gives back the health, where it made even a dead worker active. A commit is also refused if a holder is draining, since it may have been called drained already. The upload then picks another.

**Cost.** It holds from catalog format 3, so not while a voter runs an earlier release.

**Test.** `ClusterAccessTest.aDrainedWorkerThatIsStopped…`, `MandatesTest.aDrainAndAWorkersHealth…`, `UploadsTest.aLateCommit…`.
