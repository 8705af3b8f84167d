# operator10/02: two failed backups spoiled the only good one

**Found by** a model testing the operator's tools. Their disk was full.

**Cause.** A backup counted from its start.

**Fix.** The command tells the catalog once its file is written. Only such a backup displaces another. At first a failed one still displaced the last but one (cluster10/02).

**Still open** is cluster10/01, with no test. A backup over HTTP now counts only once it is sent, but a coordinator can't know whether its client saved it.

**Cost.** One more entry for each backup.

**Test.** `BackedUpVersionsTest.backupsThatFailDisplaceNoneThatWasSaved`, written with the fix.
