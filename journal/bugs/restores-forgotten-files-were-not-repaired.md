# restores: a forgotten version's files were not copied again

**Found by** a model reading the code. Three losses, however far apart, spoiled a newer backup.

**Cause.** `UnplacedFiles` counted the copies of draining workers only.

**Fix.** It counts all, and the healer waits as long as it does for any chunk.

**Cost.** Files that nobody may want are repaired too.

**Test.** `RestoredCatalogTest.theFilesOfForgottenVersionsAreCopiedAgainAfterEachLoss`.
