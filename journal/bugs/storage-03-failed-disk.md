# The copies on a failed disk counted for ever

`storage/03`, found by a model testing storage.

**How it showed.** A worker's ext4 was shut down under it. Folders could be listed, and nothing opened. The worker showed as `full`, nothing was repaired, and `status` was clean.

**Cause.** The inventory went by names, and a failed test write meant only "takes no data". A worker whose inventory threw was not marked either, since it
still answered pings.

**Fix.** Each inventory reads the disk's label first, and fails if it can't. The healer marks that worker's copies as damaged at once, and makes them anew after the
usual delay. It does the same after the delay for a worker that is not dead but gives no inventory. A cache can answer for the label of a disk that has died, so the
worker also makes a test write every 30 s, and any sign of trouble ends the scrub's rest, which may otherwise last a day.

Reporting no holdings would have been simpler, but a moment without file descriptors would then have moved a whole worker's data.

**Cost.** One small read for each inventory, and 64 KiB synced every 30 s. A worker with a failed disk still shows as `full`.

**Test.** `DiskFaultsTest`: `aDiskThatOnlyListsItsFilesHoldsNoCopies`, `aWorkerThatStaysSilentAboutItsDiskHoldsNoCopies`, `aCorruptCopyThatCannotBeRenamedDoesNotCount`.
