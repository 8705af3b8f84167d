# upgrade/07, races/08: the status overlooked a manifest with no copy

**Found by** two models, testing the upgrade and races. The latest version couldn't be queried, and `status` said that no data was at risk.

**Cause.** `Health` weighed each group by its chunks. An empty append, or a new manifest for converted chunks, makes a group with none.

**Fix.** Such a manifest counts as a chunk. Drains and `forget` use the same figures.

**Cost.** `chunks.total` is larger by one for each.

**Tests.** `SharedFilesTest.aManifestAloneCountsInTheHealth`. `SharingSchedule` requires that every version is either readable or named.
