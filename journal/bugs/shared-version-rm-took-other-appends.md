# `rm --version` took other writers' appends with it

**Found by** a review of the known issues. Since small appends share a version, a writer who removed "its" version also removed the acknowledged appends of others. Nothing showed that a version was shared.

**Cause.** Only the appends' own uploads knew that they had been committed together.

**Fix.** From catalog format 8, a version records how many appends share it, and the latest shared version that it was made from. The catalog refuses a user's removal of the latest version if no other has those appends, unless it is forced. Replies have `appends`, and `ls` shows it.

**Options.** Looking only at the version's own count was simpler. But remove the shared version while a later append still has its rows, and then that one, and they are gone unasked. Guarding earlier versions too would stop scripts that clear away replaced versions, which a retention does anyway. A check in the coordinator could be overtaken by another removal.

**Left.** Versions that 0.6.0 stored have no count, and to find it would take a pass over every upload's record.

**Cost.** Two fields in a version's record.

**Test.** `PreconditionsTest.theLastCopyOfAppendsThatSharedAVersionGoesOnlyByForce`.
