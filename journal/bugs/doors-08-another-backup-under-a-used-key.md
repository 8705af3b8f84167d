# A used key reported the restore of another backup

**Found by** a tester of 0.6.0. The repeat that named the newest backup was a known issue.

**How it showed.** A second restore under one key, of another backup, got 200 with that backup's ID, and restored nothing.

**Cause.** Nothing recorded what the key had been used for.

**Fix.** The job has a digest of its target and options, and the backup that it chose. Another request gets `SOURCE_CHANGED`, and a repeat gets the recorded summary.

**Test.** `BackupJobsTest.aKeyStandsFor…` and `ClusterBackupTest.aRepeatedRestore…`.

**Cost.** None. A key that 0.6.0 has used still makes no second version, but its reply may name a newer backup.
