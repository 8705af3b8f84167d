# k/27 and k/34: a voter without a sound snapshot, and files deleted under a worker

**Found by** models testing the operator's tools. They were known issues.

| How it showed | Cause | Fix |
|---|---|---|
| A voter with a damaged snapshot stopped | If all five had the damage, all would have discarded their folders | It waits, with its folder as it is, until the others commit an entry without it. It then retires its log, and rejoins under a new ID |
| One with no snapshot stayed `recovering` | Ratis waits for the entries before the log's first | The gap is found at the start, and treated alike |
| A worker without `holdings` failed each write | Only a start made that folder | A write makes it. A disk without its label is still refused |
| Deleted files showed in `status` only at the healer's next pass, which a long repair delays | No heartbeat shows a deletion | Each coordinator also looks at all workers once a minute, or every three at 500 |

Two more were fixed beside these. A holding that was deleted and made again wasn't synced into its parent, so a power cut could lose a new copy (`DeletedFolderTest`). And a failed snapshot was tried and logged again after each entry; it now waits a minute (`DamagedSnapshotTest.oneThatCannotBeWrittenIsNotTriedAgainAtOnce`).

Keeping the voter's ID and dropping only its log would have made it an old disk, of which fewer are tolerated than losses. With fewer than three voters none can be replaced, so such a voter still stops.

**Cost.** That inventory, for each coordinator.

**Tests.** `DamagedSnapshotTest`, whose cases wanted a stop and now want a sound voter; `OutrunLogTest.oneWhoseSnapshotsAreGoneGetsTheLeaders`; `WorkerStoreTest.aWorkerWhoseHoldingsAreDeletedTakesCopiesAgain`; `InspectorTest.aFileThatIsDeletedUnderItsWorker`.
