# operator7/03: a restore brings back a retention that was lifted (open)

**Found by** a model testing the operator's tools.

**How it showed.** `keep d 2`, a backup, `keep d 0`, a restore, and an ingest. Version 1 was removed, and its files deleted, in 2 runs of 2. It takes the loss of the catalog, which is past the fault budget.

**Cause.** The lifting was lost with everything else after the backup, and the backup's retention applied.

**Not fixed.** The restored catalog has the same bytes, and gets the same commands, whether or not the retention was lifted. So it either keeps every retention or drops every one.
A restore makes that choice for tokens, and revokes them all. But a backup is promised to bring back what was acknowledged before it, and a cluster whose retentions had vanished would fill its disks.
Sparing only the backup's versions breaks that promise too. Neither was built. The manual's table of what a restore changes now has the step to take.

**Cost.** None.

**Test.** `CatalogStateTest.aRestoreLosesNoVersion…` is expected to fail. `aRestoreKeepsARetention` differs from it only in what the backup can't hold.
