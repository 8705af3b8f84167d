# A copy that could not be opened counted as sound, and stopped the scrub

`storage/02`, found by a model testing storage.

**How it showed.** One bit was flipped in a chunk file's inode. `status` stayed clean, the copy was never made anew, and no later file on that disk was scrubbed again.

**Cause.** The only way to mark a bad copy was to rename it, after a failed read. A failed `open` threw, the inventory went by names, and the scrub
started from the same file each time. Deleting stopped at the first such file too.

**Fix.** `BadCopies` remembers in memory the files that can't be opened, and the corrupt ones that can't be renamed. Every reader reports there, and the
inventory and fills leave them out. An unopened file is not renamed and is retried at each inventory, since a want of file descriptors looks the same and can
strike all holders at once. The scrub starts anywhere and goes on past errors, and so does deleting.

Two things followed. A bad file used to set the flag for a failing disk, so with a retry in every pass the worker would have been `full` for good; faults of one
file no longer set it. And a damaged inode can't be replaced either, so with only three machines the group could never be whole again; the
healer then gives the same disk one second folder for the group.

**Cost.** A restart forgets the list until the scrub or a reader meets the files again. An undeletable file stays, with a warning in each pass.

**Test.** `DiskFaultsTest`: `aCopyThatCannotBeOpenedIsMadeAnewAndTheScrubGoesOn`, `filesThatNoWorkerCanOpenForAWhileAreAllKept`, `aFileThatCannotBeDeletedKeepsNoOtherGarbage`.
