# operator9/05: a repeated ingest was acknowledged with a version that had no files

**Found by** a model testing restores. A retention had deleted the backup's version. After the restore the same `ingest --id` printed that version, stored nothing, and exited 0.

**Cause.** A used ID was answered from the catalog alone.

**Fix.** Before a listed version is shown as stored again, `VersionFiles.requireStored` asks the workers if it is from a backup, or if the catalog knows of no sound copy. If files are out of reach, the reply is the retryable `TOO_FEW_COPIES`, which says what to do.

**Rejected.** Taking the bytes. The ID would make a second version, and the workers may only be down.

**Cost.** Two more calls to the catalog for each such reply.

**Test.** `RestoredCatalogTest.anIdIsNotAcknowledgedAgainIfItsVersionHasNoFiles`.
