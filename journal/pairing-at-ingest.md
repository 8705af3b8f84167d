# Pairing runs at ingest

## The problem

A chunk of a deep document starts with closes whose opens are elsewhere and ends with opens whose closes are elsewhere.
A fold needs both sides of each such node. The published algorithm ships one side to the other in every query, which is
traffic in proportion to depth. Which opens meet which closes doesn't depend on the query, so ingest does it once.

An early probe, an executable model, moved 0% of a chain's nodes, 10% of a comb's, 33% of a caterpillar's and 35% of a
balanced tree's. The exchange per query wasn't built here, so there is no timing against it.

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
