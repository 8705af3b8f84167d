# Storing prose in a few bits a byte

**The problem.** LZ4 was 26 to 47% of an ingest of text, and [the slowest kind of scan](ingest-speed.md#text) paid to undo it. A column of
short posts has few long repeats, so LZ4 searched hard for little.

| Option | Verdict |
|---|---|
| LZ4 with more acceleration | [tried](ingest-in-bulk.md#wrong-guesses): larger, and hardly quicker |
| No compression | reasoned: twice the disk and page cache for such a column |
| Huffman or FSST | reasoned: smaller than fixed codes, but a step for each symbol, which Java's vectors can't take |
| **A fixed code of 4 to 6 bits for the commonest bytes, and a list of the others** | chosen: a table look-up and shifts on 64 bytes at once, either way |

LZ4 is still tried on a sample of each column, and wins if it comes to under 0.8 of the alphabet's size.

## Result

The two settings of `TileLimits.alphabets` alternated in one JVM, on commit eb5c452, on one core of a busy AMD EPYC VM with AVX-512. Each cell gives
the medians of ingest in MB a CPU second and of MB/s of source for a `contains` query, and then the stored size. The first two documents have 64 MB. The others have
1.5 to 3.5 MB, so compiling the query hides any gain in the search.

| Document | Alphabet | LZ4 alone |
|---|---|---|
| `threads`, XML | 482, 2,318, 38.4% | 308, 1,514, 36.4% |
| `records`, JSON | 358, 2,286, 49.3% | 249, 1,767, 47.5% |
| XMark | 278, 216, 52.5% | 203, 205, 57.7% |
| Stack Exchange posts | 336, 653, 53.1% | 215, 623, 43.4% |
| a Hacker News thread | 517, 457, 47.7% | 306, 416, 40.3% |

Ingest is 1.4 to 1.7 times as quick. **Real posts with markup take a fifth more space**, which the synthetic text, at 2 points, didn't show.

It also cost a format: chunks are now version 2, which differs from 1 only in this codec. And a new process runs the vector code uncompiled,
which added about a second to `eval`. So `eval` keeps LZ4, and a draft records the choice for its sealer.

The alphabet is still used. Its layout, and the threshold for LZ4, changed when [searching](searching-text.md) came to matter more than decoding.
