# Pairing runs at ingest

## The problem

A chunk of a deep document starts with closes whose opens are elsewhere and ends with opens whose closes are elsewhere.
A fold needs both sides of each such node. The published algorithm ships one side to the other in every query, which is
traffic in proportion to depth. Which opens meet which closes doesn't depend on the query, so ingest does it once.

An early probe, an executable model, moved 0% of a chain's nodes, 10% of a comb's, 33% of a caterpillar's and 35% of a
balanced tree's.

## Against exchanging runs in every query

![Time and traffic against depth](images/designs-against-depth.svg)

`./spinecut bench designs pairing --items 300000000 --depths 1000,100000,1000000,10000000,0` runs three designs on the same
plain columns with the same hand-written loops, so that only the exchange differs, and Spinecut's engine beside them:

- **Paired:** a run and its partner are in one place, and one loop goes over both.
- **Published:** chunks stay contiguous. Each close run sends one value a level to its opens. This is our reconstruction,
  since we had only the papers' abstracts, and it is tuned: values are bit-packed (1 bit a level for Q1, 13 for Q3), bare
  closes send nothing, every row is read once, and the matching is given to it for nothing.
- **Merger:** both runs send their values to the coordinator, which joins them.

**All of it ran on one thread**, on a busy 32-core AMD EPYC VM. Messages are packed and unpacked but never sent, so the
rivals' network time and the published design's extra round aren't counted. A cell is the workers' CPU ms + the serial CPU
ms, and the bytes shipped, as medians of three checked queries. Documents have 300 million elements in about 500 chunks.

| Q3 | Depth | Spinecut | Paired | Published | Merger |
|---|---|---|---|---|---|
| chain | 10³ | 1,083 + 8, 28 KB | 625 + 0, 17 KB | 636 + 0, 50 KB | 706 + 1, 597 KB |
| chain | 10⁶ | 1,374 + 8, 18 KB | 669 + 0, 17 KB | 932 + 0, 582 KB | 1,265 + 395, 476 MB |
| chain | 3 × 10⁸ | 1,364 + 11, 24 KB | 649 + 1, 17 KB | 682 + 0, 20 KB | 1,349 + 365, 659 MB |
| caterpillar | 10³ | 1,062 + 10, 24 KB | 418 + 1, 15 KB | 477 + 1, 433 KB | 443 + 1, 905 KB |
| caterpillar | 10⁶ | 952 + 7, 24 KB | 434 + 0, 15 KB | 967 + 0, 143 MB | 998 + 213, 340 MB |
| caterpillar | 10⁸ | 1,006 + 12, 28 KB | 502 + 1, 15 KB | 930 + 0, 160 MB | 954 + 272, 380 MB |
| left comb | 10³ | 1,134 + 10, 25 KB | 450 + 0, 15 KB | 426 + 0, 439 KB | 424 + 1, 932 KB |
| left comb | 10⁶ | 1,067 + 10, 22 KB | 548 + 0, 15 KB | 853 + 0, 203 MB | 1,006 + 441, 482 MB |
| left comb | 1.5 × 10⁸ | 1,442 + 16, 27 KB | 420 + 1, 15 KB | 1,187 + 0, 241 MB | 1,205 + 377, 570 MB |
| left comb, twice the size | 3 × 10⁸ | 2,325 + 11, 55 KB | 1,132 + 1, 31 KB | 2,207 + 1, 481 MB | 2,062 + 806, 1,139 MB |

| Q1 | Depth | Spinecut | Paired | Published | Merger |
|---|---|---|---|---|---|
| chain | 10³ | 630 + 6, 19 KB | 769 + 1, 17 KB | 776 + 1, 24 KB | 1,044 + 1, 68 KB |
| chain | 3 × 10⁸ | 603 + 9, 15 KB | 937 + 1, 17 KB | 864 + 1, 20 KB | 1,216 + 149, 39 MB |
| caterpillar | 10³ | 596 + 8, 17 KB | 683 + 1, 15 KB | 732 + 1, 53 KB | 744 + 1, 91 KB |
| caterpillar | 10⁸ | 615 + 10, 18 KB | 841 + 1, 15 KB | 975 + 0, 13 MB | 1,114 + 121, 26 MB |
| left comb | 10³ | 597 + 10, 17 KB | 1,342 + 0, 15 KB | 1,349 + 1, 55 KB | 1,349 + 1, 95 KB |
| left comb | 1.5 × 10⁸ | 402 + 7, 17 KB | 703 + 1, 15 KB | 1,016 + 0, 19 MB | 1,331 + 142, 39 MB |
| left comb, twice the size | 3 × 10⁸ | 950 + 9, 36 KB | 1,243 + 1, 31 KB | 2,213 + 1, 39 MB | 2,326 + 287, 77 MB |

Times compare only within a row: the same loop varied by up to two times between documents. A caterpillar of depth 3 × 10⁸
didn't fit in the memory that we had. JSON and the other queries weren't measured.

- **Traffic is the real difference.** Paired, it is 30 to 60 bytes a chunk at any depth. The published exchange ships 6% of a
  deep comb's source in every Q3, which by proportion is 58 GB a terabyte. It stops growing once a spine outgrows a chunk.
- **CPU differs less than we expected.** On the deepest combs and caterpillars the exchange costs 1.6 to 2.8 times the paired loop
  on Q3 and 1.2 to 1.8 on Q1, over this run and a later one. At depth 10³, or on one bare chain, pairing gains nothing.
- **The merger doesn't scale.** A tenth to over a quarter of its work is serial, so no cluster speeds it up more than 4 to 10 times.
- **Our engine's generality costs as much as the exchange does.** On Q3 the hand-written published design took less CPU than
  the engine, which also decodes and checks its chunks. After the change in [generated-code.md](generated-code.md), the engine
  took 806 ms against its 1,048 on the deepest caterpillar, 1,084 against 1,159 on the comb and 1,051 against 671 on the
  chain. The plot and the tables are from before that change. The engine's serial part includes compiling the query.

The same command times Spinecut's real ingest of those documents, in CPU seconds to tokenize + to move and seal:

| About 4 GB of XML | Depth 10³ | Deepest, runs as rows | Deepest, runs as columns (today) | Moved today, of 604 MB stored |
|---|---|---|---|---|
| chain | 26 + 0.4 | 56 + 29 | 31 + 20 | 119 MB |
| left comb | 24 + 0.4 | 45 + 19 | 34 + 18 | 361 MB |
| caterpillar | 23 + 0.4 | 47 + 18 | 33 + 16 | 300 MB |

So pairing at most doubles a deep ingest; we didn't build an ingest without it, and take the shallow one as its cost. A comb or
caterpillar repays the bytes in 2 runs of Q3 or about 20 of Q1, and the CPU in about 60 or 130. A bare chain never repays it.
Documents are stored once and asked about all day, and it is the query that someone waits for, so pairing stays.

## Decisions

**A run is rows, plus finished tiles.** In a balanced tree one level of a run can hold most of a chunk. Keeping runs as
tokens would encode that third of the document twice. Instead the sink tiles every large forest as it goes, without
knowing whether it will end up in the middle or in a run, and a level refers to those tiles through its hole. Moving it
copies their bytes. Only the spine, and forests smaller than a tile, are decoded again at sealing. This is why tiles
carry their own dictionaries.

**The cost profile is a line through a few dozen points.** The planner must weigh any range of levels, but a report can't
grow with depth. Interpolating over blocks of equal row count fails on a balanced tree, where about twenty levels differ
by orders of magnitude inside one block. So a level with tiles gets a block to itself, and light blocks are merged until
they reach a sixteenth of the run. A report of 5 million opens is under 300 bytes (`PairingTest`). Within a step the weight
is an estimate, so "the lighter run moves" holds only to about a sixteenth of the run, or one block.

**Errors are data, and a prefix can be sealed.** The first error in a file may be a wrong end tag whose start is
gigabytes earlier, ahead of a syntax error that a tokenizer saw. The planner therefore accepts unclosed opens and extra
closes, sealing reports mismatches and doesn't throw, and the earliest wins. A JSON slice that stays inside one container
has no close to carry its guess of object or array. That claim goes to the chunk whose *draft* has the open, wherever the
run moves, and only the first claim of each type about a node is sent: a root array would otherwise get one from every chunk.

**An empty hole is dropped.** If a cut falls inside `<score>5</score>`, a hole would give that element child rows, and
the profile would then slow every query on `score`. When no piece lies between two runs they join without a hole, and the
text becomes an own value again. `CensusTest` checks this at every cut.

## What it costs

Deep shapes ingest at about half the speed of shallow ones. One thread, 128 MiB of XML, on a busy 32-core AMD EPYC VM
(`./spinecut bench chunks --megabytes 128`): balanced 176 MB/s, random 155, caterpillar 98, chain 92. Each spine row is
written to a block and read back, and so is its close. In a profile of the chain, writing blocks took 19% and reading them
16%. Writing through one reserved array took the chain from 193-248 ns a row to 168, in runs too noisy to say more. Blocks
as columns, which would mostly be copied and not parsed, are the next thing to try.

Memory, in a one-off run of two slices with `-Xmx40m`: 64 million nested arrays, 5 million levels of distinct names, 10
million distinct keys and a text of 128 MiB each went through sink, move and seal. The nested arrays are the worst case
outside the heap, at 4 bytes a bracket; with the mapped drafts that process peaked at 1.1 GB resident.
