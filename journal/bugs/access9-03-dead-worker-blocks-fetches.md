# storage9/03, access9/03: workers of 0.4.0 and fetching

**Found by** two models testing the fixes of k/18 and upgrade/05. No release has either.

**Symptom.** At first a worker of 0.4.0 fetched any allowed source for a limited token. After that was fixed, one that had died before the upgrade made every fetch fail with `OLDER_NODES`.

**Cause.** A node counted as older only by its format of chunks, which 0.5.0 doesn't change. Once it counted by the catalog's format, a fetch waited for every listed node, dead ones too.

**Fix.** Only upgraded workers list and read sources. The others may still hold copies.

**Cost.** Fewer readers until all are upgraded.

**Tests.** `BacklogTest`, and `CutOffWorkerTest`, whose cluster has such a dead worker.
