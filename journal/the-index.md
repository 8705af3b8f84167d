# The index of synopses

Times are from the same shared host as in [fields as columns](fields-as-columns.md).

## The problem

In release 0.1.0 a tile's header lay at its start, its labels were a section, and a column's range was the start of its numbers. To learn
that a tile had nothing for a query meant touching three of its pages, and copying and checking all of its labels and a whole column.
With thousands of keys the labels alone were tens of kilobytes.

The floor for a question is one copy and one checksum of a few cache lines: about 0.1 µs.

## The design

A tile's header and its columns' entries are its *synopsis*, and a chunk's synopses lie side by side after its tiles. They are read from
the mapping and checked each time, like any section, so they take no heap and damage is still found.

| Choice | Instead of | Why |
|---|---|---|
| An entry for each column, read when it is asked about | all columns' headers in the tile's header | a record has tens of columns and a query asks about two. The header holds each entry's checksum, which ties it to the tile |
| Frequent names in the header, and the others in up to 32 pages by hash | all labels in the header | the header stays small with any number of keys. All labels of a name are in one place, so a hit in the header ends the search |
| The pages in the tile, not in the index | everything in the index | synopses wait on the heap until the chunk is sealed, and a document of distinct names would put all of its names there |
| Sets of tags for rows, parents, escapes and rare labels | visiting labels | a test without a name is one `and` |
| Up to 32 direct codes, and an escape for the rest | a stored mask for each frequent label | masks would take eight names from 3 bits a row to 8. With escapes, a frequent name costs the few planes of the direct codes however many keys there are |

These were chosen on paper; the losers weren't built. The price of the third is that asking for a rare or absent name in a tile with
rare labels touches one page of it.

Each tile also stores its roots. Finding them from the parentheses was half of a filter on `entities`.

## What it gained

Opening every tile of 256 MB and asking `mayHave`, `mayHaveParents` and `findField` about three names, warm, at best of many rounds:

| Document | ns a tile | `select` of one name, ns a row |
|---|---|---|
| seven schemas with tens of names | 105 to 180 | 0.04 or less |
| `entities`, with thousands of keys, where one name is absent and costs a page | 420 | 0.03 |

At 360 to 1,020 tiles a GB that is 0.05 to 0.4 ms a GB. In a query the headers aren't in the cache: opening tiles was 2% of the samples
over 22 forms of the matrix, reading entries 1%, and copying and checking sections 9%.

Its gain in whole queries was measured later, by a build in which no range or filter rules a tile out, as in [what a tile costs](what-a-tile-costs.md). Task ms a GB:

| | T8 | W4 | C6 | M2 | G4 | P2 | E3 | L2 | C1, which skips nothing |
|---|---|---|---|---|---|---|---|---|---|
| Without | 8.0 | 10.3 | 4.4 | 3.5 | 7.9 | 2.7 | 7.5 | 9.1 | 3.2 |
| With | 2.2 | 2.5 | 1.4 | 1.1 | 2.1 | 0.8 | 1.5 | 1.8 | 3.2 |

The floor above was too low: a header that isn't in the cache costs 0.55 µs. The gain on a cold disk wasn't measured.

## What it costs

The fixed part of a header is 200 bytes. A label adds 7 and its name, a set 12, a lane 8, and a column 4 and its entry. Tiles of plain XML
grew from 15.3% of their source to 15.4%, and their ingest was within 2% of the release's with folding switched off.
All synopses together are 0.14 to 0.70% of the stored bytes of the eight schemas.

## What failed

Label entries first had 32 bits, to hold a field's set. A document of distinct names then took more room than its source, which a test
caught. The sets of fields moved to a table of their own, and entries have 16 bits again.
