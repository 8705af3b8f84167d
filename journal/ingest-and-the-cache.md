# Ingest and the cache

The second engine's ingest should cost no more than 1.25 times the first release's CPU. On `wiki`, `posts`, `entities`, `clades` and `map` it cost 1.2 to 1.7 times.

Figures are from a 32-vCPU AMD EPYC VM (family 26, 1 MB of L2 a core) at a load average of 60 to 95. One thread ingests 256 MB in memory. Each build has a class loader
of its own in one JVM, and they take turns for eight rounds; a figure is the median ratio of the last six. Runs still differ by up to 0.1, so a change under 5% shows only in a profile.

## Where the time goes

No method had more than a sixth. But [larger tiles](fields-as-columns.md#tiles-of-records) hold 1.5 to 3 MB of text and 100,000 rows, which no longer fit a core's cache, and several of the
hottest lines were a first read of some value's bytes: 80 to 135 ns to parse a timestamp, and 7% of `wiki` to learn that an indentation was the same as the last.
On the deep `clades`, LZ4 took 16% to shrink the blocks of runs by a third, since every cell's word took some sixty planes.

## What was kept

| Change | Share of the profile, before and after |
|---|---|
| A long value's word says whether it is a line feed and spaces, or starts with a byte that no number has. That is found while the bytes are in the cache | numbering the blanks of `wiki`: 7.2% → 2.1%, of which some moved to the next reader of that line |
| A column of short values is gathered side by side before it is parsed or hashed, if the tile has over 512 KB of text | with the hints, `wiki` gained about 15% and `posts` 10% |
| A block stores a byte for a word that it has just seen (`RepeatedWords`) | LZ4 on `clades`: 15.6% → 8.1%, for 3.4% in the reader |
| A decimal of up to eight bytes is read as one word | scanning the numbers of `entities`: 2.7% → 1.7% |
| Repeated blanks aren't sorted, and a row with children isn't offered for folding | about 1% each, which is within the noise |

Chunks have the same size to the byte. Speed ÷ the first release's, in three runs:

| | Before | After |
|---|---|---|
| `wiki` | 0.61, 0.58, 0.62 | 0.73, 0.67, 0.74 |
| `posts` | 0.68, 0.72, 0.75 | 0.86, 0.78, 0.79 |
| `clades` | 0.71, 0.75, 0.79 | 0.81, 0.86, 0.89 |
| `entities` | 0.89, 0.76, 0.81 | 0.84, 0.82, 0.81 |
| `map` | 0.77, 0.70, 0.80 | 0.71, 0.72, 0.76 |
| `commits` | 0.84, 0.82, 0.86 | 0.81, 0.81, 0.81 |
| `threads` | 1.04, 1.04, 1.05 | 1.02, 1.02, 1.03 |
| `comments` | 1.33, 1.29, 1.26 | 1.34, 1.38, 1.47 |

`commits` and `threads` may have lost 2 to 3%.

## What failed

| Tried | Result |
|---|---|
| Measuring on 24 MB | misleading: two of its three slices are the root's open and close runs, so sealing was 16% of `wiki`, against 7% at 256 MB |
| Touching each value of a column before parsing it | from 4% worse to 7% better; the parser still waited, so the column is copied instead |
| A cache of keys four times the size, for the thousands of `entities` | nothing |
| LZ4's acceleration for blocks | at 40 it took a quarter of the time, but the structures grew by a third, and a cluster copies each three times |
| Touching the source 128 KB ahead of the tokenizer | nothing. The 16% that `map` spends at the end of a vector search is no cache miss |
| Finding the end of attribute values of up to 24 bytes by words | 6% on `map` in one run and none in its profile; 2% worse on `posts` |
| Transparent huge pages | 5 to 17% in one run, and 2 to 6% for the first release. Not turned on: it changes every node's memory, and its effect on the waits of queries is [unclear](bundles.md) |

## What is left

`wiki` and `map` miss. Parting the rows into fields and the rest is 12 to 17% of them, and the first release has no such pass; the sums of a tile's appendix are 5% of `map`.
Half of a pretty-printed document's rows are indentation. To have the tokenizer keep those out of the rows would remove most of that pass, and changes every reader of the buffer.

## A second round

On a quiet machine `map` and `posts` had 0.79 and 0.78 of the first release's speed. These runs ingest from a file to disk, with the builds in one JVM, at a load of 110 to 200.

| Change | Share of the profile, before and after |
|---|---|
| Integers of 9 to 16 digits and signed decimals are read as two words | reading the numbers of `map`: about 6% → 4% |
| Each attribute's name and quote are guessed from the one before (`Successors`) | it doesn't show; 3 to 5% of `map` in two runs in turn |
| A tile's attribute columns take an order that all its elements keep, so the order isn't stored (`AttributeOrder`) | storing it was 5% of `posts`, and 0.4% of its size |
| Sealing copies a tile in steps of 64 KB, and not through an array that grows for each chunk | `posts` allocates about 40 MB for 140 |

The later build also takes a second checksum of every file. Speed ÷ the first release's, as the median of each run:

| | Before | After |
|---|---|---|
| `map`, 256 MB | 0.79, 0.74 | 0.82, 0.75 |
| `posts`, 256 MB | 0.83, 0.74 | 0.82, 0.76 |
| `wiki`, 256 MB | 0.76 | 0.76 |
| `commits`, 256 MB | 0.81 | 0.81 |
| `map`, 64 MB, without the third change | 0.82, 0.80 | 0.89, 0.86 |
| `posts`, the same | 0.82, 0.84 | 0.83, 0.79 |

**So only `map` is measurably quicker, and the aim isn't safely met.** Single rounds range from 0.54 to 1.3 here.

- We took the 13% that `posts` spent in growing that array for a gain to be had. The speed hardly moved, so most of it was probably the copy from the mapped draft.
- The 16% that `map` seemed to spend at the end of a vector search is the whole loop over attributes. By the machine code no instruction has over 2%, and the profiler gives
  them all to the nearest line that it knows. In one JVM that loop also [allocated its vector](scans-by-hops.md#a-helper-cant-be-forced-inline), for about 6%. We couldn't make that happen again.
- A local ingest writes every tile twice, in its draft and in its chunk, and the second time is 8% of `posts`. A cluster [seals in place](sealing-in-place.md). Doing so locally would
  raise the figure, but not any cluster's speed, and the chunks would keep their drafts' spent bytes.
