# Ingest speed: runs as columns, and LZ4 for text

Figures are megabytes of source for each second of one thread's CPU time, on 32 MB documents, on a busy 32-core AMD EPYC VM
(load average 25 to 150). The **ratio** is a whole ingest's speed over that of Aalto or Jackson merely parsing.

## The problem

The target is a ratio of 1. In JFR profiles, zstd took 28% of an XML chain's ingest and 18% of a JSON chain's, all of it on
runs that are read back once, and 28 to 34% on text. On the random shape no method took over 7%. Text searches also paid for zstd.

## How to measure here

Two builds with the same code for a shape, alternated in one JVM, ran it at 168 and 121 MB/s. So each ratio below is the median of
three JVMs, each alternating one build with the peer. Those three still differ by up to 0.2, and by 0.3 on the random shape:
a change of 10% can't be seen.

## Runs

A run is written when a slice is tokenized and read back when it is sealed. Its size matters as much as its speed, since a
cluster copies and syncs each draft three times. Each cell gives the ratio, then the drafts' size against the source.

| A run is stored as | chain, XML | chain, JSON | caterpillar, XML | caterpillar, JSON |
|---|---|---|---|---|
| rows of varints, with zstd (before) | 0.24, 23% | 0.22, 16% | 0.31, 25% | 0.22, 22% |
| columns of bit planes, uncompressed | 0.43, 27% | 0.28, 32% | 0.45, 32% | 0.31, 40% |
| the columns with zstd | 0.40, 15% | 0.24, 12% | 0.40, 16% | 0.28, 13% |
| **the columns with LZ4, digits in half-bytes** | 0.43, 17% | 0.30, 15% | 0.46, 18% | 0.28, 21% |

We guessed that planes alone would be small enough, and they doubled JSON's drafts: its columns repeat with a short period, which
planes don't exploit. Digits took a whole byte each. LZ4 removes the first and `Digits` the second, at no cost that we could measure.

Writing and reading the columns level by level gave 0.38 on the XML chain, and whole blocks of opens at once 0.43.

## Text

Builds alternated in one JVM. Each cell gives ingest MB/s, MB/s of source for a `contains` query, and the stored size.

| Document | zstd level 1 | **LZ4** | LZ4 HC level 3 |
|---|---|---|---|
| `threads`, XML | 118, 895, 26% | 148, 1,410, 37% | 67, 1,337, 30% |
| `records`, JSON | 99, 988, 37% | 106, 1,613, 47% | 59, 1,608, 42% |
| XMark | 85, 247, 39% | 102, 326, 58% | 43, 329, 45% |
| Stack Exchange posts | 111, 426, 30% | 133, 501, 44% | 51, 475, 33% |
| a Wikipedia page's history | 238, 554, 2.1% | 230, 669, 7.8% | 174, 650, 2.4% |

zstd at level −1 searched only 2 to 13% faster than level 1, and stored 12 to 41% more. `spinecut bench chunks --codecs` runs the
four compressors alone: LZ4 unpacked 2,658 MB/s and zstd 1,329, not the threefold gap that an early probe had shown.

LZ4 is chosen because an analyst's wait is what counts, and it shortens the slowest kind of scan. The price is 30 to 50% more
disk and page cache for a document that is mostly text. **Where such documents don't fit in memory, zstd may well be quicker**;
cold reads weren't measured. HC would win back much of the size, but halves ingest.

The page's history showed LZ4's weak spot. It looks back only 64 KiB, so it can't find a longer revision in the next.
Columns whose values average 8 KiB or more therefore keep zstd, and the history is stored in 2.2%.

## What made no measurable difference

| Tried | Result |
|---|---|
| touching the heap in advance; larger inlining limits; keeping rare paths out of line | within the noise; dropped |
| one counter for a label's rows and children; a census lookup once for each label; a table for JSON types | within the noise on the random shape; kept, as they do less work |

## Where that left it

One run of `spinecut bench ingest --size 32MB`:

| Documents | XML: MB/s, ratio | JSON: MB/s, ratio | Stored, XML and JSON |
|---|---|---|---|
| balanced, random | 118 to 140, 0.57 to 0.77 | 103 to 129, 0.56 to 0.61 | 15% and 21% |
| chain, caterpillar, the combs | 89 to 135, 0.45 to 0.56 | 60 to 80, 0.28 to 0.31 | 13 to 15% and 20 to 21% |
| records, versions, threads | 132 to 162, 0.32 to 0.45 | 103 to 201, 0.20 to 0.36 | 34 to 38% and 41 to 47% |

The shallow plain shapes are no faster than before. A chain was profiled again after the first columns, and no method took
over 8%; on text, LZ4 takes 21 to 28%. On the random shape, encoding tiles is 25 to 33% of the time, so even a free encoder would
leave JSON short of 1. What is left to try is a tokenizer that finds all of a block's tokens with vector masks and fills the rows
in bulk, in place of one call into the sink for each. [The next round](ingest-in-bulk.md) took that up, and replaced the runs' layout.
