# Converting and compacting

One background job brings every older chunk format to the newest, and compacts what appends leave. It extends [the first converter](converting-stored-versions.md), whose switch it keeps.
Figures are from single runs, with three workers of 256 MB and five catalog nodes on three cores of an overloaded VM. Trust the counts more than the times. The options were compared on paper, and only the chosen ones were built.

## The problems

| Problem | How we knew |
|---|---|
| Versions in chunk format 3 gained nothing of format 4 | A filter on a nested field read 2.2 times the bytes of a fresh ingest's, and a narrow time window sent 50 tasks for 1 |
| Scattered appends leave gaps in chunks | After 1,000, queries took 1.41 to 2.13 times as long. That was with 16 pieces to a chunk. With today's 6 it is 1.14 to 1.41, against a limit of 1.2 |
| Space was freed only by whole segments | Such appends could double a document's space, even with `keep 1` |

## One walk

`PieceRows` gives a piece of any format as rows, and both `ChunkConverter` and `NodeDigest` read only that. The design had old chunks adapted to a stream of nodes. The other way round is less code, and leaves the frozen reader's path as it was tested.

## The ID

It is the first upload's ID and `c4`, also for a version that a release converted to `…c3`. A backup from before both switches then finds either. The placement's format in the command decides the suffix, so old log entries replay as they did.

## An append to a version that is not yet converted

| Option | Verdict |
|---|---|
| The append waits, as it does for formats 1 and 2 | For minutes at 4 TB, and for ever with `convert=0` |
| Convert each version whole | A copy of the document for each append |
| **Convert the segment once, and give each version that names it a new manifest** | Chosen. The chunks keep their numbers and slots, so that writes no chunk |

The first version may be removed at any point of this. So a segment can be converted after its version has gone, and the old segment keeps its copy alive (`Segments.succeed`). Without that the copy could be deleted before anything named it, and its ID can be used only once.

## Compaction

| Option | Verdict |
|---|---|
| Prepare a segment for the next append to adopt | It would work under appends that never pause. But the last version would stay slow until another append, and it needs a lease and a new case for restores |
| Hard links to the live chunks (piece 10 of [segments](segments.md)) | It frees space at no CPU, but closes no gap. A second mechanism |
| Fill each gap into its host, as an append does | Hosts only grow. Nothing splits one |
| **Deal the chosen chunks' whole pieces, in document order, to new chunks of an ingest's size** (`Repacking`) | Chosen. Neighbours become one piece by themselves in a `Rewrite`. Closing gaps, splitting, merging and leaving a dead segment are then only a choice of chunks |

[Appends](appends.md#compaction) rejected a switch for two reasons. A backup would name files that are gone: the derived ID answers that. And nothing is freed while old versions are kept: so only the latest is compacted, and for space only under a retention.

A gap is reckoned at 8,192 rows, about 0.4 of a full tile. That is fitted to the one earlier run, in which 671 small tiles added 41 to 113% to 85 full ones.

The old files are deleted on a compaction's word, so each new chunk is read back and its nodes compared with its inputs'. Each is a group of its own, so a restored catalog can rebuild the placement from the manifest alone.
A plan depends on the workers and on the retention, so there are no checkpoints. A compaction that was begun is always finished, if only by a manifest, since that is what lets the healer delete the first attempt's files.

## What it gave

Twelve documents that a5670f57 stored, 760 MB of source, were converted in 72 and 86 s beside queries. Every export had the same MD5, and the stored sizes were 0.96 to 1.01 of the old.
That release's backup was then restored on the converted disks. All twelve were switched again within 6 s, and read the same.

| On 60 MB of events | Format 3 | Converted | A fresh ingest |
|---|---|---|---|
| A sum of a nested field: KB read | 1,314 | 608 | 586 |
| its task time ÷ the fresh ingest's, in turn | 1.39 | 1.04 | |
| A filter on a nested string: KB read | 1,508 | 687 | 661 |
| its task time | 1.31 | 1.02 | |
| A time window: tasks | 50 | 1 | 1 |
| its task time | 4.1 | 1.5 | |

The window reads 48 KB of the converted chunk and 30 of the fresh one. We didn't look into that; the tiles are probably cut elsewhere.

Short queries on freshly started nodes took 27 ms at the median and 239 at p99 with conversion off, and 33 and 312 while it ran. Compiling dominates both, and the second run was twice as long, which flatters it. **A busy hour beside a conversion was not measured.**

| 1,000 appends of 10 KB anywhere in 50 MB | Queries ÷ one ingest |
|---|---|
| at once | 1.41, 1.14, 1.21 |
| after the compaction, which wrote 31 chunks | 1.05, 0.94, 1.03 |

The 1,001 versions took 2,341 MB. With `keep 1` set afterwards they took 111, where three copies of the last are 77: it had been compacted for speed alone, and is compacted only once.

## What we had missed

| Finding | Answer |
|---|---|
| After a restore, an append could commit on a base whose other segments a forgotten compaction had deleted. The new version was acknowledged, and could never be read. A new compaction could do the same | Both first ask the workers, for a version from before the restore (`requireNoForgottenSwitch`) |
| The test of that passed three times without the guard. Each time the append happened to read a deleted chunk, failed, and was tried again later | Its appends now leave no small chunk to merge. Then it fails without the guard |
| A whole inventory of every worker at each pass was tolerable while passes ended with the backlog. With appends they never end | The workers are asked at a coordinator's start, after a restore, and for a placement that shows a begun attempt |
| A rewrite gave way to queries only while it wrote its file, at the very end | It does so as it drafts too. That also holds for appends |

## Left to do

| What | Why |
|---|---|
| Carry a compaction over to later versions | Appends that never pause for 5 s keep it from starting, and one that arrives during it wastes it |
| Copy the chunks that only leave a dead segment | They are encoded again, at an ingest's CPU and that of the check |
| A longer deadline for a conversion's call | It is 120 s. A deep chunk of 64 MB on a saturated worker, which gives it a tenth of the time, may need half of that (*estimate*) |
