# appends/01, races/05: an append was acknowledged with shared chunks on two machines

**Found by** two models, testing appends and races. One worker was lost, an append got 201, and two more losses destroyed its version. A whole ingest that was acknowledged at the same moment survived them.

**Cause.** The coordinator confirmed, and the catalog checked, only the append's own segment. The healer waits five minutes for a reboot, so any reboot opened the gap.

**Fix.** Before the commit, `VersionFiles.confirm` asks the holders of every shared segment for its fingerprint. It repairs short groups at once, by the healer's own planner and copying, without the waits. From format 6 the catalog also checks the shared placements, for a coordinator that paused in between.

**Rejected.** The catalog's check alone: it counts a worker for 10 s after its death, and a rolled-back disk for longer. Refusing until the healer acts: appends would stop for five minutes at each reboot.

**Cost.** One more call to each holder, which lists its folders of that document, and the catalog reads each shared placement. We didn't time that. The first append after a worker stops waits until that worker's share of the document is copied, so a reboot under appends is no longer free.

**Tests.** `SharedFilesTest.anAppendFirstRepairsWhatItShares`, for a silent, a dead, a wiped and a rolled-back worker, and `SegmentsTest`. The old simulation missed it because it counts the disks of stopped workers. `SharingSchedule` and `spinecut check appends` count only running ones, at the acknowledgement.
