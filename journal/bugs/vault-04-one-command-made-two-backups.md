# One command made two backups, and dropped yesterday's

**Found by** a tester of 0.6.0.

**How it showed.** A coordinator paused for 2 s during `backup --keep 2`. The target then had two backups of that night.

**Cause.** Each coordinator drew an ID of its own, and looked for the request's tag only at its start.

**Fix.** A later attempt supersedes the earlier one in the catalog. Before its index is listed, a backup is recorded as the one of its key, and any later attempt only finishes that.

**Test.** `ClusterBackupTest.oneKeyMakesOneBackup…`.

**Cost.** A request that goes to another coordinator ends the first one's work. What that has copied stays.
