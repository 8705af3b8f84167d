# storage9/05: one append spoiled the backup from before the upgrade

**Found by** a model testing the fix for [backups/01](backups-01-keep-1-spoiled-a-backup.md). Under `keep 1`, the backup that the upgrade asks for had no readable version after the first append.

**Cause.** Only format 6 notes a backup.

**Fix.** The raise to format 6 counts as one.

An append before that raise, as while a voter is down, still freed its base. Format 5's rules can't change, but an unanswered query already keeps its version from retention and not from `rm`. So such an append first pins one ID for its document, and the raise takes those versions over.
A plain hold was rejected: it outlasts `rm`, and nothing tells a coordinator which append is the first.

A new ingest before the raise left that version kept for good, which was a lead. Now the next append cancels the ID, and the raise passes over a version that an ingest has replaced.

**Cost.** As for any backup. Until the raise, each append has one more entry, the version is kept until a week after the last append, and `rm` frees it only within ten minutes.

**Test.** `BackedUpVersionsTest`, and `RestoredCatalogTest.andSoDoesTheOneFromBeforeAnUpgrade…` and `orOnceThatIsIngestedAnew…`.
