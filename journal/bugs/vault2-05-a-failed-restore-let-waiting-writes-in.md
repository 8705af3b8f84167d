# vault2/05: a failed restore let waiting writes in

**Found by** a tester who moved the folder away for a moment, beside a writer that repeated an append. The append made a new version 1, and every rerun got `CLUSTER_NOT_EMPTY`.

**Cause.** A missing file counts as damage, on which the restore freed its copies and its names.

**Fix.** It frees the copies and keeps the names. Keeping the copies too would be less code and would save copying them again, but a refused restore is promised to leave no files.

**Cost.** After a damaged backup, its names take no write until a restore succeeds or they are removed, and a rerun without `--backup` takes the same backup.

**Left.** A change to another backup frees the names for a moment before it reserves them. A write that gets in is backups-05.

**Tests.** `ClusterBackupTest.neitherAMissingFileNorADocumentThatIsGivenUpUndoesARestore`, `BackupJobsTest.aRestoreBeginsAgainWithoutFreeingItsNames`.
