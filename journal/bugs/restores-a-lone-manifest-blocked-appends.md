# restores: a manifest without chunks blocked every append

**Found by** a model reading the code, and reproduced in the simulation. A restored version was whole, but a compaction of it had left only a manifest. Each append got `NOT_CONVERTED`.

**Cause.** Any such manifest was taken for a switch that the restore had forgotten, and that the catalog would soon make again. This one could never be made.

**Fix.** An append goes on if every file of its base is in reach.

**Cost.** None. That version is still not compacted, but the next one is.

**Test.** `RestoredCatalogTest.butNotOneBesideACompactionOfWhichOnlyTheManifestIsLeft`.
