# operator10/02: two failed backups spoiled the only good one

**Found by** a model testing the operator's tools. Their disk was full.

**Cause.** A backup counted from its start.

**Fix.** The command tells the catalog once its file is written. Only such a backup displaces another. At first a failed one still displaced the last but one (cluster10/02).

For backups over HTTP (cluster10/01), see [backups/01](backups-01-keep-1-spoiled-a-backup.md).

**Cost.** One more entry for each backup.

**Test.** `BackedUpVersionsTest.backupsThatFailDisplaceNoneThatWasSaved`, written with the fix.
