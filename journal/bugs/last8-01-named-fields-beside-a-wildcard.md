# last8/01: many named fields beside a wildcard run out of memory

**Found by** a model testing the fixes of clients7/05 and engine8/01, which caused it.

**How it shows.** On 30,000 records with 20 of 120 keys, `sum(/json/_[count(*) > 2]/(2 * sum(k0) + 3 * sum(k1) + …))` ends with `QUERY_OUT_OF_MEMORY` on workers of 512 MB with 40 terms, and with 30 beside other queries.
Without the wildcard, or before those fixes, it is right with 60.

**Cause** (by reading). The wildcard has the tile unfolded, and each named field's operators then take arrays as long as all its nodes.

**Fix.** The choice of view weighs those too: an unfolded row counts once for each name of the plan that the tile has (`TileFrame.isSparse`). So this tile stays folded.

**Test.** `ManyKeysTest.manyNamedFieldsBesideAWildcard`, which was expected to fail until then.
