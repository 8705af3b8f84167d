# restores: a restore forgot the later workers and drains

**Found by** a model testing the operator's tools. Drained workers took copies again. An `rm` or `keep` freed chunks that a newer version shared, if that lay on workers that had not started yet.

**Cause.** Only the catalog knew the workers, so it couldn't wait for those that its backup lacked.

**Fix.** The healer has workers on eight machines keep the list (`WorkerListKeepers`), and hands it back before it deletes anything. The catalog lists the missing workers as dead, and orders the drains again (`WorkerLists`). An operator's order since the restore stands.

At first every drain came back. With one in the backup that had since been undone, two machines were left, and `ClusterDrainTest` hung. No drain that would leave fewer than three is ordered now.

That count took in the recalled workers, which were down, so every live one was drained and no ingest was accepted. The script of upgrade/09 showed it. Only live machines count now, and a drain waits 10 s for running workers to register.
Waiting for as long as it takes was tried first, but a drain then began by surprise, long after the restore. A flat 10 s dropped the drains of an operator who starts machines by hand, so the wait now ends 10 s after the first commit.

The new disk of a forgotten worker inherited its recalled drain (operator11/03). That drain now ends with the old disk. At first that also ended the new disk's own drain (cluster11/02), and missed a worker whose `forget` had only begun (cluster11/03).

Three leads were bugs too. A drain from a stale list counted as an operator's order, so a newer list couldn't undo it. Now each list first undoes what the last one ordered.
The list of lost disks was cut to a page before it was filtered, and could name a node that is no worker (`WorkerListsTest`).

**Cost.** Eight small synced writes when a worker joins, drains or leaves. A change in the last seconds before the loss may be missed.

**Test.** `RestoredCatalogTest.itWaitsForWorkersThatJoinedAfterTheBackup` and `aDrainOutlastsARestoreUntilItIsUndone` and those after it.
