# Paths as columns

Times are ms of one thread's CPU for a whole query in one process, warm, on a 32-vCPU EPYC VM at a load of 30 to 80. The documents are a million Bluesky-like events and 200 MB each of `crossref`, `github` and `pubmed`
from `bench analysts`. **Two processes running the same code differed by up to 2.4 times.** So the tables compare within one process: it stores each document with and without paths, asks both in turn, compares the answers and takes medians.
"Without" is this round's engine, not the release. There is no figure from a quiet machine or a cluster: all six runs of the one attempt passed a time limit that was set too short.

## The problem

The task was [piece 5](chunk-format-4.md): fold nested objects into their record's row. Profiling 22 questions with nested paths first showed that objects were the small part.

| Share of the time | In |
|---|---|
| 20% | scans of masks over the whole shape. A tile of `crossref` has many rows for each record |
| 18% | tests of strings, partly in columns that other paths share: `subject/_ = …` read 16 MB, most of it titles |
| 10% | sums over children, and labels |

A shared column also has no use for its range or its dictionary: `created_at` lies with `pull_request/created_at`.

## The options

| Option | Verdict |
|---|---|
| Lanes of lanes, as designed | Not built. An object that holds an array or has an attribute would stay a row, and `payload`, `record` and `MedlineCitation` all do. One name would then be a lane and a row in each tile, and picks unfold such a tile. Every operator that knows fields would have had to learn of depth, or fall back to the unfolded view, which is slower than the release |
| A code for each row's path in place of its label's | Not built. It settles paths from the top, but masks stay as long as the tile, and steps up still need the shape |
| A view of the rows that a query touches, cut out when it runs | Not built. It needs no new format, but reads and compresses every plane of labels and links, which is about what the scans cost |
| **A table of paths beside the rows, and a frame for each path** | Chosen. It is Parquet's layout with masks in place of levels. It covers arrays, attributes and `//`. No value is stored twice. Export and the other views didn't change, and what it can't answer falls back to the stored view |

The design is in [the format](../docs/internals/storage-format.md#paths) and [the algorithm](../docs/internals/algorithm.md#within-a-tile). It was cheap to build because sinks and operators on one row already worked on any frame.
A monoid gained only `toParents` and `toItems`.

## What it gained

| Query | Without | With | MB of sections read, without and with |
|---|---|---|---|
| `crossref/articles-a-year` | 29.1 | 9.0 | 5.5, 1.2 |
| `crossref/median-citations` | 15.1 | 2.8 | 16.6, 0.7 |
| `crossref/quarter-by-type` | 7.7 | 1.8 | 5.1, 0.6 |
| `crossref/funded-large-teams` | 21.8 | 3.6 | 7.6, 0.6 |
| `crossref/most-referenced` | 103.6 | 83.0 | 10.7, 5.0 |
| `github/labelled-issues` | 8.3 | 2.0 | 4.7, 0.3 |
| `pubmed/a-heading-by-year` | 43.5 | 2.9 | 9.9, 1.2 |
| `pubmed/team-size-by-country` | 10.0 | 1.9 | 2.4, 0.1 |
| events by `commit/collection` (J1) | 5.6 | 4.3 | 4.9, 0.6 |
| the same by `kind`, a field of the record | 2.2 | 2.6 | 0.5, 0.3 |
| events by hour and collection (J3) | 24.1 | 20.5 | 8.8, 4.5 |
| events by `commit/record/langs/_[1]` | 15.1 | 4.7 | 4.6, 0.3 |
| posts in one minute | 0.35 | 0.42 | 0.10, 0.04 |
| a look-up by `commit/cid` | 0.73 | 1.11 | 1.0, 0.6 |

Over all 42 questions on the four documents the geometric mean is **0.60**, and the sum 0.74, since groups by many keys weigh most. The target of a third isn't met by this alone.
The bytes leave out synopses, which now hold the table: an estimated 3 KB a tile of events. The 21 forms of `bench matrix` on `wiki`, `map` and `entities` came to 0.80, from 0.45 to 1.22.

Another 39 questions were then written to find what falls back. In two processes their geometric mean was 0.47, and they led to the next changes. Each is a single run, so only large ratios count.

| Change | Gain by itself |
|---|---|
| A window over ancestors, which `../../../type` becomes after `//` | 66 → 5.5 |
| The nearest ancestor | 4.3 → 0.6 to 1.2 |
| The first node among several paths, `(.//Year)[1]` | 130 → 27 to 39 |
| A window among records | not measured alone. The query that was tried spends its time on positions |
| The table in the synopsis, in 16 bits where they do | a request fewer for each cold chunk, by reasoning. No cold run was made |
| A page's count asks one path's filter, and not each of its name's | the look-up by `commit/cid` from 2.0 to 1.5 times its time without paths |
| Closed paths | `entities` has a table at all, and its queries on the record's own fields read half the bytes or less |

Frames and columns of their own came together. With the columns but no table, `github`'s ten questions took 0.85 to 1.9 times as long as before, so **the columns gain nothing alone.**

## What it costs

| | Figure |
|---|---|
| Stored size | 0.955 to 1.021 times, on thirteen schemas. Columns of one path compress better |
| Ingest, CPU | 1.10 and 1.14 times on `crossref` and the events: medians of 15 pairs, which ranged from 0.56 to 1.58. Finding paths is 10.6% of the samples. Flat and recursive tiles are given up within 4,096 rows |
| Ingest, CPU against the release, with the round's other changes | **1.22 to 1.26, where the limit is 1.25,** on `crossref`, `github` and the events: medians of 21 turns, with both builds in one process. Without paths it is 1.07 to 1.10. Finding the strings' forms is 7% of the samples |
| A query that falls back, on a name with several columns | 1.25 times in the geometric mean of 27, about 2 on dates, and 4.3 at worst. `GatheredColumn` has no one dictionary or clock |
| A tile's fixed cost | 2 to 6 µs more, to open the table and rule operators out on each path. That is why the smallest queries lost |
| Positions | a pass more over the shape, for a name that paths share. `string-join` over a few records' authors went from 11 to 25 to 30 |

## What went wrong

- **Ingest was first 1.16 to 1.21,** with 14.2% of the samples. Loops with no branch on the shape gave only 12.9%, so mispredictions were the wrong guess. Moving the counts out of the loop that looks steps up gave 10.6%.
- A label can be a lane and a row in one tile, as a repeated key is. The first encoder gave all its values to one column. `OddNodesTest` caught that before it landed.
- [A wrong answer](bugs/paths-01-first-of-a-union-among-fields.md) did land, and so did [a failing ingest](bugs/paths-02-an-attribute-that-comes-late.md).
- Telling ids from mail's dates a word at a time, to win back some ingest, gave 1.22 to 1.25. That is within the noise, so it was dropped.
- A small column with a dictionary has no Bloom filter. So `(.//name)[1] = 'x'`, for a name that doesn't occur, skipped every tile while all `name` shared a column, and now takes 30 to 40 ms.

## What is left, best first

Items 1 and 4 were built later: see [ranges](ranges-for-chunks.md#a-records-own-members) and [picks](picks-without-positions.md#smaller-changes).

1. **Ranges for each chunk are by name,** so a window on `created_at` skips no chunk if `user/created_at` exists. The table is in the synopsis now, where the sealer can read it.
2. Tiles of one chunk have nearly the same paths. Number them in a fixed order, and what is ruled out by names could be kept from tile to tile. Choosing the view is 44% of the smallest queries.
3. The text of an element with children falls back. `PathRanks` already finds its stored rows, which is all that `joinText` needs.
4. Give `GatheredColumn` the dictionary and the timestamps of the one part that has the rows in question.
5. A closed path could list its frequent children, such as `claims/P31`. `*[1]` needs the order among paths, which is the same in most records.
6. Versions that releases stored have no table until [they are converted](chunk-format-4.md).
