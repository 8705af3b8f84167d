# operator12/02: restarting three workers freed what a forgotten version shared

**Found by** a model testing restores. After a restore and an `rm`, it restarted the workers that had a newer append. The others deleted the chunks that it shared.

**Cause.** A disk that had once answered counted as heard. But only the uploads in the latest survey counted as forgotten, so the append's manifest dropped out.

**Fix.** `UnplacedFiles` also judges the uploads that silent disks last had.

**Cost.** What they share stays until those workers return or are forgotten.

**Test.** `RestoredCatalogTest.andRemembersWhatAForgottenVersionShares…`.
