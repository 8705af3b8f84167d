# backups/07: a late write of an index lists a dropped backup (open)

**Found by** reading. A coordinator or command is paused just before it writes its index. `keep` later backups drop that backup's files, and the write then lists it.

**Effect.** It is older than the kept ones, which are whole. Restoring or verifying it is refused with `BAD_BACKUP`, and the next drop removes it.

**Why it is open.** A target can't refuse a late write. A check after the write wouldn't run if the job has ended meanwhile.

**Test.** `ClusterBackupTest.aBackupThatWasHeldUpIsNotListedOnceItsFilesAreDropped`, expected to fail.
