# backups/05: one early write refuses a whole restore (open)

**Found by** reading, since an append now creates its document. A feed that reaches the new cluster before `restore` makes version 1 of a name that the backup has.

**Effect.** Nothing is lost: the append stays, and the restore is refused with `CLUSTER_NOT_EMPTY`. But `rm` doesn't help. It takes another new cluster, or `--document` for each latest version.

**Cause.** A version's number is given once, and a whole restore keeps the numbers.

**Not tried.** Restoring that document under higher numbers changes what `doc(name, n)` means. Passing it over needs a reply that names what was left out.

**Test.** `BackupJobsTest.anEarlyWriteThatIsRemovedIsNoObstacle`, expected to fail.
