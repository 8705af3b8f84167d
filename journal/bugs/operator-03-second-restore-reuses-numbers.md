# operator/03: a second restore gave version numbers again

**Found by** a model testing the operator's tools.

**How it showed.** After one restore, 197 versions were stored in 30 s. After a second, the next number was one of those.

**Cause.** Numbers continued from the restore's time in seconds, and a document can get more than one version a second.

**Fix.** They continue from its time in milliseconds. A version takes several synced log entries, so no document keeps up with that. Holding numbers at or below the present time would have tied every commit to the clock.

**Cost.** Numbers after a restore have 13 digits, and no longer fit 32 bits. A catalog that was restored earlier jumps to them at each document's next version. They still rest on the clock being right at the restore. It holds from catalog format 3, so not while a voter runs an earlier release.

**Test.** `CatalogStateTest.aSecondRestore…`.
