# record2/01: an `rm` that had exited 75 deleted a version that was acknowledged after it

**Found by** a model checking its record of requests against the promises.

**How it showed.** `rm` gave up on a paused coordinator. `ingest --id` was run again with the ID of the stored version, and exited 0. The coordinator woke, and removed the document.

**Cause.** A ticket was overtaken by a change, and acknowledging a version again changes nothing. But it tells a user that the data is stored.

**Fix.** A repeated beginning or commit notes a revision for the document and that version, which overtakes earlier tickets.

**Cost.** Such a repeat takes a revision, which coordinators then fetch. It holds from catalog format 3.

**Test.** `MandatesTest.andAVersionThatIsAcknowledgedAgainAfterIt`.
