# The word index

**The problem.** A search for a word cost 46 to 1,420 task ms a GB. The [gram filter](searching-text.md) spares only blocks without the word, and a word that one value in 30 has is in a third of them.
The target was 15, at no more than 1.15 times the stored size and 1.25 times the wait for an ingest, with no other query over 1.2 times dearer.

All figures are from one thread of an AMD EPYC VM with AVX-512, at a load of 30 to 50 on 32 vCPUs. **Identical code differed by up to 1.5 times between two pairs of cores,** so read nothing into a ratio below that. Sizes and counts are exact.

## The size decides

A whole index of one tile's column, with its vocabulary and its postings, took 0.19 of the text of real posts and 0.37 of generated reviews. The text itself is stored in 0.66, and its filter in 0.11.
So real prose can trade its filter for a whole index, at 1.11 times its size. Generated prose would come to 1.34: its words follow Zipf's law to the end, so a tile has some 40,000 of them. We had expected generated text to flatter an index.

| Design | List's size ÷ text: reviews, real posts | A word, µs | All of the text, µs | Verdict |
|---|---|---|---|---|
| The release: sliced, with a filter | 0.77, 0.78 | 83, 137 | 424, 315 | |
| Sliced, with a whole index | 1.03 (worked out), 0.86 | , 7 | , 394 | chosen where it fits |
| **Sliced, with an index of the commoner terms, and a filter of only the others** | 0.85, | 27, | 444, | chosen otherwise |
| The text as codes of its terms, with a whole index | 0.66, 0.48 | 14, 5 | 6,138, 5,634 | only for text that would be packed |
| One vocabulary for a chunk | not built | | | A chunk of 16 MB has two to six tiles of prose. It would save part of the vocabulary, but a tile could no longer move between drafts as it is |

The lists have 2.3 and 1.9 MB of text, and were timed alone, in memory.

**Codes of terms were built first,** for all prose: they are smaller than the release even with the index. We reckoned on 1.3 ns to spell a term, and got 13. A C loop that only copies took 1.7, and the same in Java 2 to 4.
That made a phrase 5.5 times dearer and distinct values 2.6 times. Blaming a disabled store bypass was wrong: the C loop ran no faster with its loads moved ahead.
Text that packs well has no filter to trade, and its codes alone leave room for an index, so it keeps this form. Its spelling was then split into two loops without calls, with one vector a term.

The gram filter was to be deleted. It stays, since the partial index needs it for rare terms, a vocabulary needs it to be searched without being read, and a script without spaces has nothing else.

## What it gave

Least task ms a GB, the release and this build side by side for 100 s, on 64 MB each. The real samples are repeated, one copy to a chunk. Every answer was the same.

| Document | Search | Release | Now |
|---|---|---|---|
| Stack Exchange posts, real | a word | 125 | 6 |
| | after `lower-case` | 310 | 6 |
| | one of two, with `matches` in any case | 1,463 | 17 |
| | `starts-with` | 159 | 3 |
| | `the` | 181 | 85 |
| | a phrase of common words | 101 | 140 |
| a Hacker News thread, real | a word | 106 | 11 |
| | an absent word | 6 | 11 |
| XMark, with markup in every value | a word | 462 | 176 |
| | `=` | 209 | 52 |
| generated reviews | a word after `lower-case` | 107 | 20 |
| | one of two, in any case | 463 | 34 |
| | an absent word | 3.4 | 8.9 |
| | `=` | 2.6 | 9.5 |
| generated patents, whose abstracts have paragraphs | a word after `lower-case` | 155 | 48 |
| | `prior-art` | 167 | 132 |
| generated certificates | `look-alike-names`, on short strings with no index | 53 | 50 |

Stored size is 1.00 to 1.11 times the release's on those and twelve more of the analysts' documents.

## Each step by itself

| Change | Gain |
|---|---|
| A list records that it has no Kelvin sign, long s or Turkish i, so a pattern in any case may require all of `license` and not just `cen` | not timed alone. With the index, 463 to 34 |
| The first and last four bytes of each string, as 40 planes | `starts-with` 159 to 3. It adds 5 bytes a string, so shorter ones don't get it |
| A vocabulary of 3 KB or more is sliced, and its filter has no gram across two terms | an absent word in one list, 3 to 6 µs to 2 |
| The text below elements is searched column by column | not timed alone. One huge value or one number in any column used to make every value a suspect |
| Up to eight spellings of a stretch beyond ASCII, as the words of a search in any case | not timed. Such a search had no word to look for |

## What it costs

Writing a list takes 7 to 11 ns a byte of text, where it took 0.8. Over half is numbering the terms. An ingest on one thread, with no network and no copies, takes 1.1 to 1.9 times the CPU.

| Ingest into a warm cluster on one host, s | Before | With the index |
|---|---|---|
| 1 GB of `posts`, 8 cores of a quiet VM, builds in turn; second and third ingests | 9.3, 8.5; 9.5, 7.9; one run timed out | 10.2, 12.7; 8.5, 7.7; 9.5, 7.7 |
| 256 MB of `reviews`, 4 cores at a load of 100 to 130; the release first | 5.6, 5.6, 5.7 | 8.1, 8.3, 8.5 |
| the same, the release second | 6.2, 8.0, 6.2 | 11.8, 8.4, 9.1 |

So the limit of 1.25 was met on the quiet VM, and **missed, at about 1.4, on starved cores.** The index is built during the ingest all the same, since building it afterwards means writing every chunk again.

**Rare words gained nothing.** The searches of `bench matrix`, for words of rank 300 to 30,000, took 34.5, 34.6 and 36.8 ms a GB on the quiet VM, against 32.2 and 32.5 before. The filter had served those. That was before the vocabulary's filter was improved.

**A cold search misses its target of 3%.** From 64 MB of `posts`, `bench cold` needs 1.8 MB where it needed 8.3, or 5.0 in whole pages for 18.7. But it reads 23 MB, for 29.
We think that `Footprint` takes the scattered blocks which the filter lets through as a reason to read the whole column. On `comments` it reads 8.1 MB for 9.4.

## What failed

- **A table that looks up 256 terms at a time without branches,** so that its cache misses overlap, took as long as `ByteTable`: 8.5 to 11.4 ns a byte for the whole list, against 7.5 to 11.2. It was removed.
- **Short runs misled us twice.** A query that took 34 ms a GB after 18 s took 160 after 7, and 750 after one: on a loaded host the compilers are that far behind.

## Left

- A search that finds nothing now reads a vocabulary as well as the filter, and is about twice as dear.
- Words of under four bytes read all the text of a list whose index is partial. Phrases and patterns with spaces cost what they did, since common words leave many candidates.
- Searches in any case stay dear beyond ASCII. On Cyrillic, in one short run of `bench text` on starved cores, a word took 53 ms a GB, 1,190 after `lower-case`, and 11,700 as one of two in a pattern, whose spellings are too many.
- Revisions of a page pack to 2%, which leaves no room for an index. Chinese, Japanese and Thai keep the filter alone.
- A test that needs all of a coded list's text is dearer than it was with LZ4, by an amount that we have not measured warm.
