# k/01: a kill left a removal out of the audit log

**Found by** a model that read the code.

**Symptom.** By reading: a coordinator that is killed just after the catalog took a removal leaves no line of who asked for it.

**Cause.** A request's only line was written at its end.

**Fix.** A request that may change something has a line before it starts too. That has the status 102, so every line keeps the same fields.

**Cost.** Twice the lines for changes; none for queries. A change waits up to half a second for its first line to be synced (`AuditLogTest`, which cuts no power). Every other line is synced within about a second (`everyLineIsSynced…`), where it used to wait for the kernel. A hung disk doesn't hold a change back.

**Test.** `ClusterAccessTest.theAuditLogSaysWhoDidWhatAndNoFileHoldsAToken`. It checks the lines, and kills nothing.

**Left.** A power cut can lose that second's lines. Syncing before each reply would add a sync to every query, on the disk that its voter uses. That wasn't built, and `everyLineIsSyncedBeforeItsReply` is expected to fail.
