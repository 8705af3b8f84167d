# operator9/03: after a restore, a drain left the newer versions behind

**Found by** a model reading the code, and shown by another. Three workers were called `drained` in turn, with the only copies of a version that was newer than the backup.

**Cause.** The check for stray copies looked only at uploads with a placement, and nothing copied the others.

**Fix.** `UnplacedFiles` lists what a restore has forgotten, and what that shares. The healer copies it off a draining worker, and `drained` and `forget` wait for that.

For a worker that dies, see [restores](restores-forgotten-files-were-not-repaired.md).

**Cost.** In a restored cluster a drain also moves files that nobody may want.

**Tests.** `RestoredCatalogTest.aDrainMovesTheFilesOfForgottenVersions`, and `SharingSchedule`.
