# A dead coordinator's half-stored result took the room that the retry needed

`record/03`, found by a model checking a record of clients' requests.

**How it showed.** A coordinator was killed while it stored a result. Its files stayed for an hour, and another coordinator's attempt was refused for want of room.

**Cause.** The upload that owns a result's lasting files had the lease of a finished result from the start.

**Fix.** It starts with the scratch lease, and is begun again with the long one just before the table is recorded. From format 3, the catalog then lengthens the lease.
Having a later attempt end the earlier ones would have needed no change in the catalog. But a paused coordinator could then have recorded deleted files over a good result.

**Cost.** One catalog write for each stored result. Until every voter runs this release, the files stay for an hour as before.

**Test.** `StoredResultsTest.theFilesOfAnAttemptThatNeverEndsGoWithItsRuns`.
