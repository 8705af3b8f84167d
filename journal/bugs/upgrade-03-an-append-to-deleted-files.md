# upgrade/03: after a restore, an append was acknowledged on files that were gone

**Found by** a model testing restores. Under `keep 1` a segment was deleted after the backup. The restored catalog listed its version again, each append got 201, and no query of the new version ever answered.

**Cause.** The same as that of [appends/01](appends-01-shared-chunks-short-of-copies.md): an append confirmed only its own files. The catalog's placements are no help here, since they are the backup's.

**Fix.** `VersionFiles.confirm` asks the workers about every shared segment. If no copy is in reach, the append gets the retryable `TOO_FEW_COPIES`, which names the version to remove. A compaction of a restored version makes the same check before it writes its manifest.

**Cost.** The refusal takes 10 s, the time for a worker to restart.

**Test.** `RestoredCatalogTest.anAppendToAVersionWhoseFilesAreGoneIsRefused`.

**The finder's script can no longer tell.** It waits for the deletion of a segment that a backup now keeps. A first replacement removed the whole document, and a reviewing model found that too easy.
The form that it proposed removes the old versions by number, and demands that the restored version's own segment survives. That holds on bf1caa56, but wasn't run on 0.4.0.
