# operator12/01: a flipped bit ended the repair of a forgotten version

**Found by** a model testing the fix of [operator11/05](operator11-05-deleted-forgotten-files-came-back.md), which caused it. Disks that were then replaced one at a time destroyed a version of the newer backup.

**Cause.** A folder whose only chunk was set aside as corrupt has no bytes. It was taken for one that an operator had deleted, and the whole upload was never repaired again.

**Fix.** A deletion counts only if the worker lists no folder of that upload at all, and only for an hour. So a fault that still looks like one delays a repair, and doesn't end it.

**Cost.** An operator who takes over an hour between two machines sees the copies come back.

**Test.** `ForgottenFilesTest.andIfTheyAreCorrupt` and the two before it. Its deletion used to leave the empty folders, unlike the manual's.
