# Ranges for each chunk

Piece 4 of [chunk 4](chunk-format-4.md).

## The problem, and how we knew

Nothing above a tile had a range. One count skipped 1,451 of 1,454 tiles, and sent 244 tasks. At 4 TB a look-up sends 60,000, and cold each costs requests to a disk.

## Where the ranges live

| Option | Verdict |
|---|---|
| All ranges in the manifest | No: 1.9 GB for 40 documents of 4 TB (*estimate*) |
| A file for each segment, read by column into a cache | The first design. Not built: a new kind of file has to be placed, repaired, scrubbed, swept and restored, and the first query can't use it |
| Nothing stored: a coordinator learns the ranges from the workers | Not built. It would serve versions that releases stored. But each coordinator's first query on a column still asks every chunk, and a query's count of tasks would depend on history |
| **The best ranges in the manifest, within 6 MB** | Chosen. The manifest has three checked copies already, so there is no index to lose. 40 documents take at most 240 MB, which the cache of manifests weighs |

An *aspect* of a name is its facts (8 bytes a chunk), numbers (16), instants (16) or strings (32). `ColumnChoice` ranks aspects by how many pairs of 64 sampled chunks they tell apart, for their size.
Facts go with a name's best range: a query on a number or a date also looks for values that are none, and unless that check is ruled out too, every chunk gets its task.

An append builds the index again from the old one and the new reports. An aspect that the old index dropped stays as wide as the old version.

## Asking them

`IndexedTile` shows some chunks as one tile with only a synopsis, and `IndexFrame` calls each operator's own `isRuledOut`. Whatever needs rows throws `NotIndexed`, which counts as "may match". So a new operator is safe without knowing of the index.
A scan's boundary is known if the manifest gives it, if the scan only looks down and the piece has no hole, or if an earlier pass solved it.

## What it gained

Tasks on a million JSON records in 54 chunks, all with the same answers. One task is for the chunk with the root.

| Query | Before | After |
|---|---|---|
| a day's window, by instants or by text | 54 | 2 |
| a look-up of a rising number, or of a rising string | 54 | 2 |
| the last 3% of the ids, grouped | 54 | 3 |
| `year-from-dateTime(…) = 2020` | 54 | 6 |
| the second pass of `[id = max(…)]` | 54 | 1 |

On a made-up manifest of 60,000 chunks, the index took 5.8 MB, and the manifest 2.7 MB as stored. Building it took 177 ms, and again for an append 169 ms. The driver's time up to the first task, best of 150:

| Query | Tasks | ms |
|---|---|---|
| one id | 1 | 2.8 |
| half of the ids | 30,001 | 6.2 |
| all ids, or a column without ranges | 60,000 | 0.16 |

## What failed, and wrong guesses

| What | Result |
|---|---|
| We took it that tiles skipped on any window | They didn't on its upper end. `at < '2021-03-02'` holds for the empty string of a row without a value, so it ruled nothing out: 48 tasks. The planner now says when no wanted row lacks a value (`belowUnlessMissing`) |
| The same for functions of a time | Years, `xs:date` of a time, `from-unix-time` and `div 1000` hid the range. `Tracking` and `Division` map the mark back to the source. That also took one year of the million from 14.0 to 2.2 ms |
| Halving whenever a name's facts vary | A look-up of a hash asked about every piece in vain: the driver's time for form G4 rose from 0.06 to 0.26 ms. Now four probes come first: 0.06 |
| Taking a chunk's ranges from its census | Dropped on reading the code: a draft's tiles may be sealed into another chunk, and its census stays behind |

## A record's own members

A window on `created_at` skipped no chunk if `account/created_at` existed.

| Key of a range | Verdict |
|---|---|
| The path | Not built. The driver would need a frame for each path, and a chunk doesn't know the path to its roots |
| The parent's name | Not built. Records and the items of their arrays are all named `_` |
| **A second range, of the values on a tile's roots and their children** | Chosen. `Confines` knows the depth down to which a column is wanted, and the driver each piece's depth |

On 200 MB of `mastodon` in 52 chunks, sorted by time and with a random `created_at` added to each account, four queries on a day or two weeks went from 52 tasks to 2 or 3.
It serves paths from the root, and not `//_[…]`. A tile without a table of paths gives both ranges all of its values.

## One reading of a support

Six loops interpreted `Support`, each for its own purpose. `Presence` is now that one reading, folded over classes, depths or needed tests. Eleven of `Operator`'s hooks went to `FarSighted`, `Located` and `Shifts`.
It keeps `support`, `isRuledOut` and `isNever`. This was not timed by itself.

## What is left

- Versions that releases stored have no ranges until they are converted.
- A column of few strings has only their bounds, and no word of bits. Paths with one name share its bounds, but for a record's own members.
- `xs:integer(@id)` checks for fractions, and an order on `substring(@at, 1, 10)` has no range, so both ask every chunk. So does `…/ancestor::*` of a look-up.
- A coordinator holds every chunk's ranges until an ingest ends: up to 64 names of some 50 bytes, so up to 200 MB at 4 TB (*estimate*).
- `Relevance`, `Guards`, `Prerequisites` and `Confines` share one fold, but are still four classes. `Demand`, `Errands` and `TileWork`, which go by the skeleton, are as they were.
