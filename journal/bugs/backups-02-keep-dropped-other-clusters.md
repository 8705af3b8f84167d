# `--keep` dropped other clusters' backups

**Found by** a review of the known issues.

**How it showed.** A nightly `--keep 1` of a second cluster, or of one that was restored in part, dropped the only whole backup.

**Cause.** It counted every index in the target.

**Fix.** A backup is this cluster's if the catalog knows one of its uploads. That holds for those of 0.6.0 too, which name no cluster.

**Test.** `BackupCases.anotherClustersBackups…`.

**Cost.** A restored cluster never drops the lost one's backups, so it should get a new target.
