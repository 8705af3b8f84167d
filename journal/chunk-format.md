# The chunk format

Figures are from one thread on a busy 32-core AMD EPYC VM with AVX-512. The same figure varied by up to a factor of two
between runs, so every run is given where the choice rests on it.

## The problem

A query reads a few columns of every row, mostly from memory, so its speed is set by bytes and by instructions a row. One
stored copy should be about 15% of the XML, and millions of distinct names must not blow up size, time or heap.

## Bit planes

`./spinecut bench chunks --codecs` counts `w > 500` over integers within ±1000, in billions of values a second.

| codec | bits | 67 million values, three runs | 2 million, in cache |
|---|---|---|---|
| bit planes | 11 | 3.3, 6.7, 5.3 | 5.7 |
| 16-bit words, Vector API | 16 | 2.2, 4.1, 3.0 | 9.1 |
| bits side by side, scalar only | 11 | 1.0, 1.3, 1.5 | 1.1 |
| 16-bit words, in place and unchecked | 16 | 6.7, 8.7, 7.4 | 34.5 |

Planes win from memory and lose in cache. They also give a mask directly, and serve labels, numbers and dictionary codes
alike. The plain shapes take 16.1 bits a row, 13 to 15% of their XML. The price is `unscaled`, which must transpose: 1.3 to
2.7 billion rows a second, against 4 to 8 for `between` and 20 to 35 for `select`. On AVX2 it ran at 0.7, and at 0.9 once
each lane tested its own bit in place of converting a word to a mask.

## Checking on every read

The first design checked each section once for each mapping. That lets a bit that flips later show through as a wrong
answer. Now each section is copied to a per-thread array and the copy is checked, every time. It needs no state, and a file
that shrinks under its mapping becomes an ordinary error.

We guessed that CRC32C would be nearly free. It isn't. With the comparison removed, in two alternating runs, `between` went
from 4.3 and 5.2 to 9.4 and 9.2, and `unscaled` from 1.6 and 1.8 to 3.0 and 2.9. That is 0.1 to 0.3 ns for each row of a column
read. It stays, because answers must be exact.

## A dictionary in each tile

A dictionary for the chunk would grow with its names, and a tile couldn't move to another chunk as bytes. With one in each
tile, 10 million distinct keys were ingested in a 40 MB heap. The cost is that names repeat in every tile: 7 bytes and the name.

The first layout had only a length for each name, and was walked whenever a tile was opened. On `records`, whose tiles have
many names, `select` ran at 0.8 and `between` at 0.9. With a hash byte for each name, scanned eight at a time, they ran at
5.6 and 7.6, and the stored size went from 28.7% to 29.3%.

## Text

zstd was a third of the ingest time of `threads`. Its fast levels skip entropy coding. `IngestBenchmark`, 32 MB:

| level | threads: MB/s, stored | XMark | Stack Exchange posts |
|---|---|---|---|
| 1 | 110, 26% | 86, 39% | 96, 30% |
| −1 | 111, 32% | 103, 54% | 138, 39% |
| −5 | 116, 38% | 162, 63% | 179, 46% |

No level brought ingest near a bare parse (at best 0.35 of Aalto on these), and a document is ingested once but kept three
times and in the page cache. Level 1 stayed until searches were measured too, and then [LZ4 replaced it](ingest-speed.md).

## Namespace declarations

Export first dropped them, and a namespace-aware reader refused the export of all five real documents that have some and that it can read. Storing
them as attributes would have put a test for them in every attribute axis, rank and count. They travel as cells while a tile is
built, and then go to a last, optional section that only export reads. Only a tile that has one pays, with one more copy of its rows.
The reader now finds the same names in those exports as in their sources.

## Encoding is slower than planned

The aim was 20 ns a node. Driven alone with one small attribute a node, the sink took 43 ns, about half in taking tokens and half
in encoding tiles, with no single hot spot. Parsing short integers as one word, and making a short name its own hash key, took
the whole ingest of the balanced shape from 104-122 ns a row to 75-94. Against a bare parse in the same run, a whole ingest was
1.15 times Aalto on the random shape, 0.38 on the chain and about 0.3 on text; on JSON it was 0.2 to 0.4 times Jackson.
