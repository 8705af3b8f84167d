# A busy hour on realistic schemas, frozen before tuning

## The problem

The first busy hour cost about 125 CPU ms a GB. Six of its nine documents had a name and a small integer in each element, and
the other three had seven regular fields. A workload written apart from the project, on the schemas of real dumps, cost 302, and its
p99 on 16 machines was 12.2 s. So the benchmark hid the very costs that analysts meet: 64-bit ids, full doubles, thousands of keys,
and fields as child elements.

## The mix is frozen

The ten schemas, their 75 forms of query, the order of popularity and the documents' sizes were fixed in the commit that added them,
before any tuning of the second engine, and before this benchmark had timed them. `DumpWorkloadTest.theMixIsFrozen` holds a checksum
of the texts, queries, answers and shares.

- **Held out:** `events` and `plans`. They were run only to check their answers, and their times were not passed on to the work on the engine.
- **Left out of the mix:** G3, a window over ten ancestors. It was known to cost release 0.1.0 some 660 CPU seconds a GB, and here it took 669
  (32 MB, one run). Even as the least popular form on its document, it would have been four fifths of the total, and mending it alone would have counted as a gain of almost 5×.
- **Kept:** T3, an exact sum of full doubles from root to leaf, which was known to be slow too. It has the last rank on its document.

The engine of release 0.1.0 in `bench matrix --seconds 2`, at 256 MB a document and seed 1, on a 32-vCPU EPYC VM with a load of about 30:

| Schema | Stored | Ingest MB/s a core | Task ms a GB: least | Most |
|---|---|---|---|---|
| `threads` | 43.6% | 105 | 84 (T11) | 2,099 (T3) |
| `wiki` | 43.9% | 182 | 83 (W7) | 531 (W3) |
| `comments` | 41.3% | 80 | 50 (C1) | 948 (C6) |
| `map` | 19.8% | 123 | 13 (M2) | 126 (M5) |
| `commits` | 37.3% | 101 | 80 (G8) | 520 (G6) |
| `posts` | 48.3% | 222 | 3.5 (P3) | 194 (P6) |
| `entities` | 40.1% | 105 | 192 (E1) | 1,074 (E5) |
| `clades` | 25.4% | 88 | 71 (L1) | 613 (L6) |

Weighted by the mix that is **241 ms a GB**, with a geometric mean of 156 and up to 18 supersteps. It is near the 302 of the outside workload, which was on another host.
The two attribute-heavy schemas are cheap, because attributes were columns already.

Beside DuckDB's typed tables (`bench/peers.sh --records 1GB`, eight of those cores, shared, at a load of about 60), DuckDB's wait ÷ the release's ran from 0.02 (C6, E5) to 0.32 (E4),
with a geometric mean of 0.09.

## Answers without an engine

A busy hour at 32 GB has 122 GB of documents and asks 1,200 texts, none twice. Three ways to know the answers were weighed, and only the last was built.

| Way | Against it |
|---|---|
| The reference evaluator on the text | it holds the tree in memory, and takes a pass for each text |
| One sequential pass over the generator's events, as for the shapes | one core a document |
| Tallies over typed records, block by block | each form needs a few lines of its own |

A block of 8,192 items depends only on the seed and its number. It is drawn as Java records, which go either to a writer or to the tallies. So the
answers see no text, and a fault in the writer or the parser shows as a wrong answer. Each tally answers a form's 1,000 constants at once, and merges with another thread's.

| Form | Tally |
|---|---|
| a threshold | a total for each value, accumulated from the top at the end |
| an equality | a total for each of 1,000 keys |
| a look-up | the record of least hash in each of 1,000 buckets, so the keys lie all over the document |
| a text search | a count for each of 1,000 words, chosen so that none is part of another word |
| a maximum of sums of doubles | doubles pick the candidates, and only those are summed exactly |
| a fold along a chain | a first pass sums each block, and the second starts each block from the sums above it |

Doubles are real ones, printed with their shortest digits. Random 17-digit decimals would have been quicker to print, but an engine may rightly rely on a
value's being a double, or trip over an exponent. Heavy tails use an exponent of 8/7, which three square roots give: `Math.pow` may differ between machines, and uploaders must agree on every byte.

For each CPU second, on three cores of that VM at a load of 30 to 60, the generator wrote 195 MB (`wiki`) to 643 MB (`plans`), and the tallies answered 312 MB (`commits`)
to 1,651 MB. The old realistic shapes were about 2.5 times as fast a minute earlier. The largest cost is prose, at two table look-ups a word in about a megabyte of tables.

## A wrong guess about warming up

The matrix first timed each form straight after warming it up. At 32 MB and 0.3 s a form, T1, which came first, showed 2,823 ms a GB, and the first four ingests 16 MB/s: the compiler was still
at work. Now a small ingest goes first, and every form warms up before any is timed. With that, and the larger size and time above, T1 is 148.

## Seeking in a terabyte

An uploader of one range needs the exact byte at which its range starts, and a weight has one to five characters.

| Way | Cost |
|---|---|
| Generate and drop | a terabyte for the last uploader |
| Measure every block, in parallel | a pass on every machine. Fine for 32 GB, and what the schemas do |
| Make the lengths periodic in the id | negative weights are the longer ones, so sums along a chain would drift by the same amount in each period, which bounds could exploit |
| **Pad each block to a length that arithmetic gives** | 1% more bytes, and the same tree |

A block's room is its steps down and up, each at the mean length of a sample block, plus 4,096 bytes: over twelve standard deviations. The spaces go inside a tag, where they are not text.

The answers split by whole spines. A terabyte at 300 million levels is over 200 spines under one root, so a machine runs the old sequential pass on its own spines with the root
left open. The states add up, and the root is closed once. One spine cannot be split in this way, and nothing needs that yet.
