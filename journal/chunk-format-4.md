# Chunk 4 and manifest 3

The one new chunk format of this round. **Piece 1 below is built; the others are designed and not built.** Until the round ends
the format may change without a new number, so no sample of it is among the stored test files yet.

Figures are from a busy 32-vCPU EPYC VM, on one core. *Estimate* marks what was worked out and not run.

## The problems, and how we knew

| Problem in version 3 | Measured | If it were solved |
|---|---|---|
| Columns are interleaved by tile | With [planned reads](planning-reads.md), a cold query still makes 331 requests for 256 MB. The pages that it needs are 2.1 times its bytes, so no reader can meet the target of 2 | see piece 1 |
| Nothing above a tile has a range | One count skipped 1,451 of 1,454 tiles and sent 244 tasks. Cold, each such task costs three requests | no task |
| A nested object is a row, and its fields are lifted to the record by every query | On 500,000 events, a count by `commit/collection` takes 7.3 ms and reads 2.5 MB, and a filter on three fields 2.2 ms and 2.7 MB | The same events flattened by a script: 3.1 ms and 0.47 MB; 0.9 ms and 0.73 MB. Stored size 0.91 |
| Times in two zones are text | A day's window on a million times takes 94 ms and reads 3.4 MB, and a maximum 72 ms | The same instants in one zone: 0.53 ms and 0.16 MB; 0.94 ms. Stored size 0.57, or 0.64 with three bits for the zone |
| A version is one upload | [Segments](segments.md) | |

## The rule that keeps one reader

**Version 4 has the tiles of version 3.** Whatever is new is one of three things, and none needs a second reader:

| Kind | How an old chunk reads | Used by |
|---|---|---|
| Where a tile's bytes lie | as one extent | piece 1 |
| A flag or an optional section, whose absence means "unknown" or "as before" | it lacks it, as tiles without an appendix do | pieces 2, 5 and 6 |
| A file beside the chunks, made from their synopses | it is missing, or is made in the background | piece 4 |

A header has room for this: `TileAppendix` is optional and sized by the index, and `ColumnHeader`'s flags are read through one record.
A column's entry has a fixed size, so new flags go in the appendix by column number, as the sums do.

## The pieces, in the order of building

Each lands whole. Pieces 2 and 3 have the most gain for their work. Piece 7 is last because it fixes the format.

### 1. Columns together (built)

A tile's synopsis still counts bytes from the tile's start. `TileRegions` divides a tile into regions by its synopsis alone, and gives each a key that means the same in every
tile: the structure, and for each name its sets, numbers, codes, strings and filters. `ColumnOrder` writes a chunk's regions sorted by key, and gives each tile a table of extents.
The same regions are what a [pass learns](planning-reads.md) to read ahead.

| Option | Verdict |
|---|---|
| **Permute the bytes at sealing, with a table for each tile** | Chosen. Nothing is encoded again, no checksum changes, and the reader gained one look-up |
| Rewrite each synopsis with offsets in the file | No table, and an old release could read it. But a part's checksum is tied to its place, and nothing lists the parts, so every section would be parsed and checked anew. Not built |
| Transpose bands of tiles while drafting | It would keep [sealing in place](sealing-in-place.md). But tiles move between files as runs, so each move would gather and scatter, and a band is heap. Not built |
| A file for each column | 30 to 450 times the files to sync, list and repair. Not built |

[Planning reads](planning-reads.md#what-each-change-gained) has what the order gained by itself.

**Filters are interleaved.** A Bloom filter's block rises with the key's hash, so a key's blocks lie at the same fraction of every tile's filter. Each filter is cut into
8 regions, and so a look-up finds the blocks of all of a chunk's tiles side by side. That gives what a filter for the whole chunk would, with no second hashing and no more bytes.

| Regions of a filter | 1 | 8 | 16 |
|---|---|---|---|
| Requests of four look-ups of random ids, on 256 MB | 180, 160, 231, 220 | 122, 107, 138, 134 | 112, 88, 126, 126 |
| KB that they read | 1,712, 1,503, 1,724, 3,047 | 1,474, 1,298, 1,392, 2,723 | 1,470, 1,298, 1,392, 2,674 |

Eight were chosen, since each lengthens the table that every busy tile reads. Some 48 of those requests open the 16 chunks.

**What it costs.** Stored size is 1.0002 to 1.002 times that of version 3 on the ten schemas. Ingesting 239 MB of events on one thread took 1,120 ms of CPU, and 1,117 in the release (best of three each).
A chunk can no longer start with its draft, so sealing in place is deleted, and a flat document's ingest writes about twice its stored size to each disk, where it wrote 1.24 to 1.39 times.
Deep and balanced ones wrote twice already. A sealer's heap gains some 50 bytes for each region. Tiles from drafts and runs stay where they are until they are written, and new ones wait outside the heap:
at most the chunk, whose runs are in memory anyway.

### 2. Times as numbers, whatever their zones and decimals (built)

[Times in mixed zones](times-in-mixed-zones.md) has what was built. This was the design.

The one limb holds the **instant**, at the tile's finest scale. The column lists its distinct `ClockForm`s (separator, decimals, zone; at most 63), and planes choose each value's, exactly as
`SpelledNumbers` does for spellings of numbers; one form takes no planes and is today's layout. A value's text is its instant plus its form's offset, spelled by its form.
Up to a quarter of the values may be other text, as with numbers, so one odd value no longer turns a tile into text. Times with and without a zone don't share a limb, since they don't compare.

`ValueColumn.timestamps()` keeps meaning one form. New are `instants()` and `forms()`. Tests on the text (`SpelledRanges`) use the range widened by the forms' offsets, and then spell what is left in doubt.
The forms that each name's strings take are in the census already (`Census.writeForms`), as an optional end of manifest 2. In manifest 3 they become a plain field.

### 3. Manifest 3: segments

A table of segment IDs, in which the empty one is the manifest's own upload; then each chunk has its segment and its number there, beside its size, cost and checksum. Manifests 1 and 2 read as one segment.
**Built.** It is written only by [an append](appends.md). Chunks need not be in document order. Nothing in a chunk names its version, upload or position, and a piece is read without the others. Both hold today.

### 4. Ranges for each chunk

**Built, with the index inside the manifest:** see [ranges for each chunk](ranges-for-chunks.md). This was the design.

A **summary** of a chunk is the union of its tiles' synopses: for each name, its tags, the range of its numbers or instants, the bounds of its text, and whether it may have others. The sealer has the synopses in hand, and puts it in
the `ChunkReport`. The finisher writes one **index** file for each segment, by column, so an append doesn't rewrite it. Entries are keyed by name, and are supersets, so a dead slot does no harm.

The driver asks it through a `Tile` that has only a synopsis, as `LineageTile` does for the crown. So `Prerequisites` and each operator's `isRuledOut` decide, and no test is written twice.
`Errands.mayHave` drops the sink from the pieces of a chunk that is ruled out. It asks summaries of 256 chunks first, and gives up as `TileWork.spare` does, so a scan pays for a few questions and not for 60,000.

| For 40 documents of 4 TB, in 2.4 million chunks of 64 MB (*estimates*) | A coordinator's memory | |
|---|---|---|
| All ranges in the manifest, 32 columns of 25 bytes | 1.9 GB, and an append rewrites 48 MB | no |
| A Bloom filter for each chunk, at a byte a value | 11 GB for **one** column of **one** document | no |
| **An index by column, read when a query first asks, in a cache** | 1.5 MB a column and document. **The cache holds 256 MB**, or a sixteenth of the heap if less: 170 columns | chosen |

A column is left out if its mean chunk spans over half of the segment's range, so as a rule two to four remain: times and rising ids. One with at most 64 distinct strings in a segment gets a word of bits for each chunk.
A query doesn't wait for a column that is still being fetched, and sends every task instead.

**So a narrow window, or a look-up of an id that rises, sends no task to a chunk that can't match. A look-up of a random id does,** since no coordinator can hold its filters. With piece 1 such a task costs the chunk's synopses and one read of its filters.
At 120 chunks a worker that is about 120 ms cold on 3,000 IOPS (*estimate*). If that proves too slow, interleave the filters of a whole group in a file on its workers; it costs a byte a value again.

### 5. Fields inside nested objects (replaced)

**This design was dropped for [a table of paths](paths-as-columns.md), which is built.** That entry says why.

First the cheap half: two bits for each row label in the appendix, "no two siblings have this name" and "all its parents have one name", with that name. They settle the check for one value unopened, which was 22% of the count above.

Then fold a member that is an object into its parent's row, if it repeats no key and holds only such objects and leaves, to a depth of 8. An array, a hole or a repeat stays a row, with the objects above it, in that tile only.

| Part | Change |
|---|---|
| A lane | has a parent lane, so it is keyed by its path. `commit/cid` and `subject/cid` get their own ranges, filters and dictionaries. An object's lane has a set and no column |
| `Tile.field(i)` | has `fields()` of its own, on the same rows. A lane of version 3 has none |
| Runs | gain a member for an object's open and one for its close. `TileRanks` and `UnfoldedTile` follow, and every query that can't use lanes keeps working through the unfolded view |
| The engine | `FieldFrame` gets its own `Fields`; child and parent steps cross one level, descendant and ancestor recurse |
| Regions and the index | a name's hash becomes its path's |

Build the reader and the unfolded view first, with the writer's folding off, then the engine's steps, and turn folding on last: before that it would only make queries slower. The 128 lanes of a tile become 256.
Keep an object a row if its keys are data, which the existing rule of a fifth already detects. Flattening made the source 15% longer and its ingest 14% dearer, so folding should stay within the limit of 1.25; that is the figure to watch.

Rejected on paper: a second copy of hot nested fields on the record's row. It needs no change to the engine's steps, but has to guess what is hot, and the ids of these events are most of their stored bytes.

### 6. For groups and joins

| Asked for | Verdict |
|---|---|
| A stored hash for each value | No. It adds 8 bytes to a row of 146, for each column, and hashing a short key takes about 3 ns. Partitions need a seed for each query anyway |
| A dictionary for each chunk | Not for keys in the millions: of the users in the events, 86% are distinct in a tile of 5,500 and still 57% in a chunk of 140,000, so it would spare a third of the look-ups, and cost each row a code. For few keys a tile's dictionary is already a few strings for thousands of rows. It would also end the rule that a tile refers to nothing outside itself |
| The number of distinct values | Yes, in the appendix: exact with a dictionary, and otherwise estimated from the bits that its Bloom filter has set, which costs ingest nothing. A task sizes its table by it |
| Probing a filter with many keys | Yes, and no change of format: `Bloom.hash` of an integer and `StringFilter`'s hash are fixed already. Expose them in bulk on `ValueColumn`, with the text bounds |
| Strings of many values as plain bytes | No. A grid is what makes a UUID 15 bytes and a look-up a few positions. Decoding it is the kernel's to speed up |
| A lane's set, codes and dictionary side by side | Built, in piece 1 |

### 7. One converter (built)

[Converting and compacting](converting-and-compacting.md) has what was built. The samples of version 4, and the package's name, are left to do. This was the design.

`NodeDigest` walks versions 1 and 2 with a `RowVisitor`, and later ones with `DocumentWalk`, and `ChunkConverter` takes only the former. Make one walk that gives any version's pieces as a stream of nodes, and feed both from it. Then one path converts 1, 2 and 3, checked by the digest as now.

Until then versions 1 and 2 are converted to the newest format, and **version 3 is left as it is** (`Backlog.OLDEST_KEPT_FORMAT`), since converting it before pieces 2 and 5 would mean doing so twice. To turn that on:

- The converted ID must be the upload's first ID and `c4`, also where it ends with `c3` now. `Uploads.get`, `Documents` and a restore know of one suffix, and a backup from before either switch must still find the files.
- A placement's `chunk_format` of 4 doesn't promise that every chunk is: an older worker may have sealed some during an upgrade, and a conversion may have been adopted. That costs only speed. Have reports carry the version if it matters.
- Add samples to `StoredVersionTest` and `StoredFolderTest`, and rename the package `format.v3`.
