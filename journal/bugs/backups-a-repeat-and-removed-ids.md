# A repeated restore undid appends, and a backup forgot some IDs

**Found by** a model that tried to break backups, before any release had them.

| How it showed | Cause | Fix |
|---|---|---|
| A `restore --document` whose reply was lost was repeated after a newer backup. It made a second version, without the appends since that backup | Each segment's key had the request's and the saved upload's. "The newest backup" had become another, with other uploads | The version's key is the request's alone, and a repeat returns what it made |
| After a whole restore, the ID of a removed latest version, or of a removed document, stored its data again | Keys were saved only up to the latest version, to leave out those after the backup's moment, and only for documents that exist | Keys of removed versions are always saved, in a list of their own if the document is gone |

A repeat's reply names the backup that is newest now, and no bytes. Its version is the first one's.

**Tests.** `ClusterBackupTest.aRepeatedRestore…` and `BackupCases.theIdsOfRemovedVersions…`. The tester's scripts showed both bugs before the fix.
