# Chunks with no copy were reported as in reach

`operator/07`, found by a model testing the operator's tools.

**How it showed.** After a restore that brought back a removed document, every query failed, and `spinecut_chunks_unavailable` was 0.

**Cause.** `Health` left damaged copies out of one count, and not out of the other.

**Fix.** Both counts use the holders that are up and undamaged.

**Cost.** A group whose three copies each lack a different file counts as out of reach until they have mended each other, which is one pass.

**Test.** `DiskFaultsTest.chunksOfWhichEveryCopyIsGoneCountAsUnavailable`.
