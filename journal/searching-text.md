# Searching text

**The problem.** `contains` decoded a whole column and searched that: 215 to 300 ms of task time a GB of posts, however rare the word. After `lower-case` it took 1,500 to 1,700,
and `string-length` decoded everything too. A tenth of the busy hour's queries search text.

**The roofline** is memory. Copying and checking a mapped file took 0.09 ns a byte in sequence, and 300 ns for a KiB that didn't follow the last. Two thirds of the posts are
prose, stored at 0.7 bytes a byte, so reading all of it costs **42 ms a GB** on a quiet machine, and twice that on a busy one. Only reading less can beat that.

## Two designs

Both store the [alphabet](storing-prose.md)'s codes as bit planes, and search those without decoding.

**Planes apart** needs no index. Each plane halves the places for each byte of the word, so two planes leave one place in 16,000 for seven letters. The lowest three planes of a column
each lay in one stretch, in blocks of 8 KiB of text, and a search read the next plane only for the blocks that were left. I expected 16 ms for a rare word, at no cost in bytes.

**A gram filter** stores, for each of 2,048 hashes of four bytes, the blocks of 2.4 KB that have it. A block is then whole, and one short read.

Median task ms a GB on one thread of an AMD EPYC VM with AVX-512. The release, the filter and AVX2 ran in turn at a load of about 25. Planes apart (commit 3462d95, with four escapes added)
ran at a load of 100, when the release wasn't timed, and the first run of the filter at 60. The real documents are samples, repeated to 130 MB at distances that no codec sees.

| Document | Word | Values with it | Release | Planes apart | Filter, first run | **Filter** | On AVX2 |
|---|---|---|---|---|---|---|---|
| synthetic posts | absent | 0 | 215 | 36 | 8.2 | **5.0** | 9.1 |
| | `darrind` | 2% | 212 | 121 | 62 | **50** | 78 |
| | `because` | 10% | 225 | 178 | 105 | **96** | 150 |
| | `the` | 94% | 300 | 150 | 205 | **159** | 272 |
| | `darrind`, after `lower-case` | 2% | 1,690 | 157 | 101 | **80** | |
| Stack Exchange posts | absent | 0 | 297 | 62 | 30 | **3.3** | 9.8 |
| | `because` | | 295 | 258 | 140 | **77** | 113 |
| | `the` | | 260 | 244 | 184 | **79** | 208 |
| a Hacker News thread | absent | 0 | 295 | 71 | 9.4 | **3.1** | 6.4 |
| | `the` | | 314 | 191 | 104 | **79** | 196 |
| a Wikipedia page's history (zstd, no filter) | absent | 0 | 290 | 284 | | **150** | 352 |

The last row's code hardly changed, so its spread shows what the load does.
The filter won, by two to eight times on absent words and about two on middling ones, for 15% more bytes. Planes apart lost because a word that one value in 50 has is in a
third of the large blocks, and each of those cost four more reads that waited for memory. It shared all but its layout with the winner, so it is kept only in the history.

## Each step by itself

| Change | Gain |
|---|---|
| Matching a plane by four table look-ups a byte, in place of shifts | 150 to 35 ns for 8 KiB of text |
| Four escapes, and a capital's code near its small letter's. Words pass through `lower-case` | `darrind` in any case costs 1.3 to 1.6 times the exact search. It was 3.5 times, but changing case became quicker in the same step |
| LZ4 only if two samples come to under 0.7 of the alphabet's size, where it was one and 0.8 | an absent word in real posts, 30 to 3.3: a few tiles had been most of the time |
| Code points as planes | `string-length` 221 to 15 |

## Cost

Stored size is for the whole build against the release, as a share of the source. Ingest is the time in the text encoder, in ns a byte of source, from profiles of four ingests each.
The last column is its growth as a share of the release's whole ingest.

| Document | Size, release | Now | Encoder, release | Now | Growth |
|---|---|---|---|---|---|
| synthetic posts | 48.3% | 53.8% | 0.66 | 1.04 | 9% |
| synthetic wiki | 43.9% | 41.8% | 0.95 | 1.27 | 7% |
| synthetic commits | 37.3% | 25.9% | 1.52 | 1.76 | 2% |
| synthetic entities | 40.1% | 26.2% | 0.76 | 1.01 | 3% |
| Stack Exchange posts | 52.7% | 59.2% | | | |
| a Hacker News thread | 47.6% | 52.9% | 0.50 | 1.21 | 21% |
| a Wikipedia page's history | 2.1% | 1.9% | 0.60 | 1.02 | 22% |
| DBLP | 36.3% | 28.3% | 1.65 | 3.60 | 38% |

The filter itself takes about 0.4 ns a byte of prose. On DBLP the largest items are the first touch of each value, in hashing and in copying; probably tiles no longer fit the cache.

## What failed

- **Unrolling the shifts** by eight made a method too large for the JIT to inline the vector calls in: 685 ns for 150.
- **Prefetching** by a load from each cache line, for 16 blocks at a time, gained 0 to 15% when alternated in one process, which was within the noise. It was removed.
- I took memory for 0.1 ns a byte. With the other cores busy, and several streams of small parts, it was 0.2 to 0.3.

## Values with children

One value that is cut into fragments, or one title with `<i>` in it, used to unfold its tile for any search of that field. That was most of the time on
the synthetic threads, and made DBLP twice as slow as release 0.1.0. The stored tile now walks just the subtrees that are wanted (`SubtreeTexts`), and reads
each folded node's text from its lane. Task ms a GB, measured as in [what a tile costs](what-a-tile-costs.md); the last five in two processes, on real samples repeated to 125 MB or on `clades`:

| Search | Before | After |
|---|---|---|
| T10, bodies of which a few are huge | 87 | 39 |
| W3, the same in XML | 54 | 33 |
| DBLP's titles | 341 | 71 |
| PubMed's abstracts | 346 | 63 |
| XMark's descriptions, all of which have children | 1,479 | 573 |
| a small element with two fields | 2,690 | 796 |
| whole records of DBLP | 5,459 | 2,729 |

The first version called a visitor for each node and grew a new array for each tile. Writing into a pooled array, and keeping each distinct whitespace at hand, took a quarter to a third off the last three.
After `lower-case`, and for `matches`, the tile stays folded only if nothing folded lies below a wanted row.

Storing huge values as planes would spare their decompression, which is a third of T10. It wasn't done, since a document of nothing but such values would double in size.

## Left

- A common word costs a read of all the text, two to four times the floor. Words of under four bytes have no grams.
- Packed lists have no gram filter. It would be larger than their compressed text.
- A search of whole records joins every value, with no filter to skip any.
