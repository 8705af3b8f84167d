# Appends

How `--append` and `--under` were built, and where that departs from [the design](segments.md). The problem: adding 0.35 MB to a document of 284 MB stored 276 MB more.
[The result](#the-result) has the figures. *Estimate* marks what was worked out and not run. The designs below were compared on paper, and only the chosen one was built.

## The splice

The design drafted the target's piece again, and gave `SpinePlan` those drafts, the source's, and opaque reports for what stays. It had no way to leave out the source's root, which the tokenizers have put in the drafts,
and joining two texts and compacting each needed steps of their own.

What was built has one operation. The source is sealed as a document of its own, at the target's depth. A piece's **tour** has a step for each open and close, and a document is a list of **stretches** of tours. Then:

| To | Is to |
|---|---|
| append | cut the base's list at the target's close, and put in the source's list from after its root's attributes to that root's close |
| join two texts | leave out one close and one open |
| compact | give the stretches of several chunks one destination |

A `Rewrite` plays the stretches of one destination into `TokenSink`s, and seals those drafts as one chunk. Stretches that are neighbours become one piece by themselves. It reads through `DocumentWalk`, and so knows nothing of how tiles are stored.
No opaque reports are needed, since both halves of a piece have one destination, whose drafts then pair among themselves.

**Whole chunks are replaced, never single pieces.** So no chunk has a dead slot, its cost stays exact, and whatever is kept for a chunk stays true. It costs little, since a chunk is mostly one piece.

**The census** is the base's plus the source's, less that of the wrapper, which is counted by a rewrite to nowhere. Rewritten chunks add their flags and no counts, since a target that was a leaf now has child rows.
`Seam` corrects the counts of values. `AppendTest` compares exports, counts and 4,000 random cases with an ingest of the edited text, and found no difference but which names past 1,024 are listed.

## Compaction

| Option | Verdict |
|---|---|
| Switch each version to merged files, as a conversion does | Version 500 can't name half of a piece that was merged at 512, so nothing is freed while old versions are kept. A backup from before a switch names files that are gone |
| Merge the whole tail in each append | Appends of 1 KB would each store half a chunk |
| Prepare a segment in the background, for the next version | The design. It writes the same bytes as the next row, and needs a kind of segment with its own lease, a chore, and a wait for when that falls behind |
| **Merge by size, within the append** | Chosen. What is added takes in the smallest chunks while each is at most 1.5 times the sum so far, as a carry runs through a binary counter. No state outlives the append, so no crash or restore has a new case |

[Compaction in the background](converting-and-compacting.md) came later, on top of this. The price of merging within the append is that one append now and then writes up to 24 MB of source again, about 0.4 s of CPU (*estimate*, from the table below).

A chunk keeps the holes of earlier appends until it has 6 pieces, and then takes in what small chunks hold there. Taking it in at once would make appends to two arrays in turn each rewrite the chunk.
The first guess was 16. After 1,000 appends anywhere in 50 MB, a query then read 756 tiles where an ingest has 85, and took 1.41 to 2.13 times as long. On a document of 2 MB such appends leave 961 pieces with 16, 279 with 6, and 180 with 3, which is too few for two holes. The queries were not timed again with 6.
Still with 16, after 300 small appends to a document in chunks of 2 KB:

| Appends | Chunks | Pieces |
|---|---|---|
| none: one ingest of the same text | 13 | 23 or 24 |
| at the root | 13 | 20 |
| at the tip | 14 | 28 |
| anywhere | 10 | 103 |

## The catalog

| Design | Built | Why |
|---|---|---|
| `Version.segments` | a table of its own | a version's record is copied into every query's pin |
| At most 256 segments | no limit | a thousand large appends are a thousand full chunks. A commit costs a write for each, and its 3 MiB hold about 90,000 (*estimate*) |
| The manifest is a segment of its own | it stays with its chunks | the healer lists a segment's files from it. A dead manifest is up to 3 MB at 4 TB, for each segment in use |
| An append holds its base | it doesn't | a base that is removed is no longer the latest, so the append must start again anyway. A hold would only delay freeing |
| A count for each segment | the same, and the state `SHARED` | `REMOVED` would let a query hold a version whose other segments are gone |

An append has paths of its own in HTTP. With a parameter, a coordinator of a5670f57 would have replaced the document by the source.

## What changed after measuring

One thread's CPU for an append of 1 MB to 32 MB in two slices of 16 MiB, which is the worst case below 64 GB. Three warm runs, on a busy machine:

| | Threads | Records | Chain, at its tip |
|---|---|---|---|
| The ingest of the 32 MB | 210 to 360 ms | 270 to 470 | 150 to 215 |
| First | 330 to 550 | 585 to 770 | 1,115 to 1,350 |
| Passing over one side of a tile's hole | 350 to 410 | 490 to 670 | 485 to 580 |

Only whole subtrees could be skipped before, and a chain's tiles have none. The other two columns differ by noise.

A wrong guess: that chunks which are sealed and then replaced could stay in their group for the healer to delete. A folder with one chunk too many counts as no copy. So they are sealed among the drafts, and one that is replaced unforeseen is listed without pieces.

A fault in the new simulation, not in the system: 2 of 100 schedules never ended, since they had removed a version before its client had the reply, and the client retried `UPLOAD_CLOSED` for ever. It now stops there, which passes only if that version was removed. Another model checked the change.

## The result

By `spinecut bench appends`, with all nodes on one host. A wait is the client's, with the query that finds the target. The last column compares three queries with one ingest of the same text, by the median of 41 runs each.

| First version | Appends | Median wait, ms | Longest | Queries ÷ one ingest | Runs |
|---|---|---|---|---|---|
| 1 GB of JSON Lines | 20 of 1 MB, at the root | 252 to 332 | 606 | 0.89 to 1.09 | 3, on 32 cores |
| 1 GB of chain | 20 of 1 MB, at the tip | 308 to 346 | 641 | 1.05 to 1.15 | the same; queries in 1 |
| 20 MB of threads | 1,000 of 30 KB, at the root | 210 | 2,424 | 0.82 to 1.14 | 1, on 4 cores of an overloaded host |
| 50 MB of threads | 1,000 of 10 KB, anywhere | 346 | 4,891 | 0.94 to 1.05; before compaction 1.14 to 1.41 | 1, on 3 such cores |

By `spinecut bench append-stream`, with ten nodes on one host of 32 cores and one disk, 100 writers make 116 to 144 small appends a second, with a p99 of 0.8 to 1.1 s. A query of 10 ms takes 40 to 50 on that document, and 30 on another.

## The rules as tuned

A document's versions commit one at a time. If that queue stands still for 20 s, an append goes ahead, and starts over if another commits first. An append's segment has these chunks:

| Chunks | When |
|---|---|
| The source's | always |
| The one with the target, again | unless the last thing in the target is in another piece, as it is after an earlier append there |
| The one with the target's last text, again | if a text joins it |
| Small ones, merged with the source's | if each is at most half as large again as what has been merged so far, up to the size that an ingest would choose. So few small chunks remain, and a node is written about once more for each two doublings of its chunk |

If appends never pause, a compaction that is due takes a turn among them about every 30 s. Once an append has overtaken it, it takes one at once and in each later pause. It takes one every 5 s while replaced chunks take more space than the version.
A turn writes up to about 32 MiB of source for each worker, and appends wait for it, 10 s at most. One that takes longer is given up, and the next writes less. If not even a chunk fits, the next comes after ten minutes.

| Written again, in document order | When |
|---|---|
| Chunks in which appends have left gaps, and the small ones that fill those | There are four gaps or more, they are estimated to slow a query by a twentieth, and the version has not been compacted before, except in a turn that had no room for them all |
| The rest of a segment of which over a quarter has been replaced, so that it can be deleted | The document has one version, or a `spinecut keep` |

An append also reads the earlier version if it goes under the leaf that has a name's least or greatest number, since `describe` needs the next.

## Left to do

| What | Why |
|---|---|
| Copy a rewritten piece's untouched tiles | With slices of 64 MiB the first append at a target takes 2 s or more (*estimate*) |
| Reuse summaries by a chunk's segment and number | A repeated query after an append still reads everything |
| Give each try its own folder | An append that is tried again on another base leaves files in its first group, which counts as short of copies until the healer's next pass |
| Fewer round trips | A small append makes some 15 catalog entries and 5 rounds of synced files, one after another |
