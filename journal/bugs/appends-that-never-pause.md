# Appends that never paused were never compacted, and operator10/06

**Found by** the benchmark of appends; it was a known issue. A model reading the code found the limit on a compaction's size, and one testing the operator's tools found operator10/06.

| How it showed | Cause | Fix |
|---|---|---|
| A busy document's space and query time could double | The next append would have named the old chunks, so compaction waited for a pause | After six passes that find a newer version, it takes a turn among the appends, for a plan of bounded size |
| By reading, a compaction of 30,000 chunks could never switch | Each new chunk is a group in one command of 3 MiB | A plan is bounded, and the next goes on. A version can have four |
| operator10/06: a worker that died under 0.4.0 stopped all compaction, and `status` was silent | The wait for older nodes had come to include 0.4.0 | Only a version's second compaction waits for those, and `status` always names them |

Carrying a finished compaction over to later versions would make no append wait, but their chunks may have replaced the same ones.

A model testing this fix saw, by reading, that a compaction which outlasted its turn went on, and left a copy each time. It is now given up, and not tried for ten minutes (`aCompactionThatOutlastsItsTurnIsGivenUpAndNotSoonRepeated`). That model also saw an append wait 77 s among many; [that has its own page](appends-waited-unfairly.md).

**Cost.** An append can wait up to 10 s, about twice a minute, while there is waste. No plan of 30,000 chunks was run.

**Tests.** `SharedFilesTest`: `aDocumentIsCompactedThoughItsAppendsNeverPause`, which was expected to fail, and `aWorkerThatDiedBeforeTheUpgradeStopsNoCompaction`. `AppendTest` checks that a bounded plan keeps the document.
Waste that outran the turns, and versions that 0.4.0 compacted, were [fixed later](cluster11-lead-compaction-beside-steady-appends.md).
