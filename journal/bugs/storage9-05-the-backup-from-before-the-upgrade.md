# storage9/05: one append spoiled the backup from before the upgrade

**Found by** a model testing the fix for [backups/01](backups-01-keep-1-spoiled-a-backup.md). Under `keep 1`, the backup that the upgrade asks for had no readable version after the first append.

**Cause.** Only format 6 notes a backup.

**Fix.** The raise to format 6 counts as one.

**What is left.** An append between that backup and the raise, as while a voter is down, still frees its base.

**Cost.** Up to 32 MiB for each document that is appended to, until two more backups.

**Test.** `BackedUpVersionsTest`.
