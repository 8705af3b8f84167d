# `--keep` deleted whatever a listing did not show

**Found by** a tester of 0.6.0. (libs2/01 and libs2/07)

**How it showed.** One failed `stat` of an index, or a listing that lagged, and the files of a kept backup or of the new one were deleted. The command exited 0.

**Cause.** Every file was deleted that no listed index named. The Java client left out a file that it could not examine.

**Fix.** A file goes only if a dropped index names it and no other does. The catalog names the recent backups, which are looked for directly. The client reports every error. See [the design](../backup-jobs-and-pruning.md).

**Test.** `FolderBackupTest.anIndexThatCannotBeExamined…` and `ClusterBackupTest.oneKeyMakesOneBackup…`.

**Cost.** Up to 64 small reads for each drop, and a second look at the new backup's files. Files that no index names are no longer collected, such as those of a drop that 0.6.0 broke off.
