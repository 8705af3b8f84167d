# One failure stopped the healer for good

**Found by** a tester of limits (limits/03). Another reached the same state through a blanked record (ledger/05).

**How it showed.** A worker came back after 94,000 versions had been removed. From then on nothing was copied or deleted on any worker, and only a coordinator's log said so.

**Cause.** The healer asked for the states of all unplaced uploads in one command, which passed the limit of 3 MiB. A pass was one sequence, so the exception skipped the copying, and also the deleting that would have shortened the list.

Reading found two more ways to the same end. A pass waited for deleting, with a deadline of a second a folder, so one hung worker could hold it for a day. And an inventory was one call with a deadline of 10 s, so a worker with enough versions would have counted as mute.

**Fix.**

- `CatalogClient.uploadStates` asks in pages, for all five callers. `RemoteStorage.inventory` does too, by ranges of upload IDs. An older worker ignores the range and sends everything, which is a valid last page.
- Each part of a pass, and each placement, fails alone (`PassFailures`). A part that has failed in three passes running is a warning in every coordinator's `status`.
- Deleting is a lane of its own on each worker, in calls of 256 folders.

A pass still throws its first failure, after all the rest. Swallowing it would have blinded the simulation. A retryable error of the catalog still ends the planning for that pass, since every other placement would wait for it too.

**Tests.** `FailingPassTest` and `InventoryPagesTest`.

**Cost.** Each page lists the top folder again, so an inventory is quadratic in the number of pages. A warning takes up to 15 s to reach a status. The healer's own survey still holds an entry for each version, as every coordinator's view does.
