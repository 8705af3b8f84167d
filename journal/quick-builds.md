# Quick builds

## The problem

[On 30 workers of one core](where-the-time-goes-with-cheap-builds.md), the three projections of a new version of `certificates` took 115 to 135 s with no load, and builds took up to 479 s in a busy first hour.
Until they are ready, that document's keyed queries take 2 to 10 s. We wanted 10 s at 1 GB a core, and less CPU for all three than for the ingest. **We missed both, though these three now cost about one ingest.**

All figures here are from four workers, each pinned to one core with a heap of 512 MB, and 2 GB of `certificates`. The host had 32 vCPUs and a load of about 50.
The coordinators shared those cores and a fifth. "Before" is 1e1633d1. Nothing here was run on a cluster.

## The timeline

The join `replaces, fingerprint` has 5.0 million rows. Its second build in a process, in CPU s of one worker, sampled by Flight Recorder:

| Stage | | Before | Now | Now, wall s |
|---|---|---|---|---|
| reading | the survey's passes | 0.3 | 0.2 | 0.7 |
| sorting | making cells | 1.2 | 1.5 | 2.9 |
| | sorting them | 0.3 | 0.2 | |
| | packing the runs | 0.9 | 0.2 | |
| merging | unpacking, merging and packing | 1.6 | 0.9 | 1.5 |
| writing | the last merge, and spelling | 1.1 | 1.2 | 4.0 |
| | tokenizing | 1.5 | 1.2 | |
| sealing | three copies of each chunk | 0.15 | 0.15 | 0.6 |
| throughout | calls, TLS and files | 2.7 | 1.3 | |
| | the collector | 0.9 | 0.3 | |
| | compiling | 1.7 | 1.9 | |
| all | | 13.0 | 9.1 | 10.1 |

**A wrong guess:** that polls, catalog writes, round trips and the survey's many passes made a build slow. The workers were busy for 88% of it, before and after, and a build began within half a second.
The three cost 41 CPU s a GB here, so slower machines that are still compiling need no gap to take 115 s.

So there were three causes: too much CPU, three builds that shared the cores and all ended late, and under load a tenth of a core.

## Less CPU

| Change | Why |
|---|---|
| **A row has its key once** (`KeyCopies`) | It had it as a sort key, as written and as a column: about 200 of the join's 230 bytes. The sort takes the copies out and puts them back, so the listing and the spelling are as they were. Deriving the column from the sort key would also save making it, but would be a second JSON and XML writer |
| **Each worker first merges its own runs** | The round of merges took runs from everywhere, so every row crossed the network twice |
| Those runs are packed lightly (`Packing.QUICK`), and not synced | They are read once, where they were written, and a loss restarts the build anyway. We first did so at any width, and a join with all narrow columns then took three times its source on disk. Rows of over 160 bytes are now packed as before |
| Zstandard's contexts are kept | Making one was a sixth of unpacking a block of 32 KB |
| No digest of the text | Only an upload compares one. It was a seventh of tokenizing |

They were timed only together. The table above shows where each acts. Workers' CPU s for the second build in a process, with what compiling took in brackets:

| | Rows | Before | Now |
|---|---|---|---|
| the join | 5.0 million | 48.7 (7.8), 51.9 (6.8) | **35.6** (8.0), 36.6 (7.5) |
| the key's `fingerprint` | 2.5 million | 19.1 (2.7) | **14.9** (3.2), 18.0 (4.7) |
| `subject/common_name` | 2.5 million | 13.8 (1.5) | **12.6** (2.6), 17.0 (4.8) |

Without compiling, the three cost 25 CPU s a GB where they cost 35. An ingest took 26 on [a quiet host](cheap-builds.md#figures). We didn't time it here.
The narrow two gain little at this size, since their runs are too few for a round of merges, and their lightly packed blocks then cross the network.

A row of the join still costs 5.6 µs, against the 0.6 that we had reckoned for sorting alone. The profile is flat: nothing in it has more than a sixth.

## Wide rows

Those three are narrow. Two wide ones, each once, in a process that had built them before:

| Projection | Source | Workers' CPU s a GB, without compiling | Of that, in the passes |
|---|---|---|---|
| the guess of `certificates` with twelve columns | 2 GB | 20 | 7 |
| `/json/_[lines]` of `insurance-claims`, by `member/id` | 0.4 GB | 37 | 22 |

So with its guesses, a document's projections still cost several ingests.

`lines` is a list of objects, which is copied whole. Half of those passes' samples lie under the check of a text's length, which looked like a second serialization. It is the only one: the text is kept for the cell.
It was recorded and then replayed. A subtree with no hole and no long text is now written straight from its tile, which took that step from 89 samples to 64, though the second run shared its cores.
We also gave the spelling its names as bytes, and strings a loop with one exit. Those two weren't timed.

**The cure would be to copy only the paths that queries read** below a list or a repeated member. A definition's paths end at a list, and no kind of column is both repeated and partial, so that was [built later](pruned-columns.md).

## More workers

A range reads a block from each run, so its calls grow with the runs. We ran the planner of merges on made-up blocks, for 128 runs and 230 MB a worker:

| Workers | Rounds of merges | Reads from other workers, for each worker | Planning, s | The coordinator's heap, MB |
|---|---|---|---|---|
| 30 | one in place | 976 | 0.5 | 71 |
| 120 | one in place, and one across | 1,198 | 1.1 | 184 |
| 240 | the same | 1,230 | 2.8 | 346 |

The coordinator has the bounds of every block: 2.8 million at 240. Each had two whole keys, which we reckon at twice that heap. Bounds now end ten bytes past where the block's keys differ.
A range finds the row before it by a block whose bound is surely less, so there is no cut after a bound that is the start of the next.

| Rejected, by reasoning | |
|---|---|
| Tasks deal their rows to the final ranges, with sampled splitters | At 240 workers that is 240 million pieces of under 300 bytes |
| Blocks of 16 KB, so that 240 workers need no second round | It would make over 6,000 reads a worker and four times the blocks, which cost as much as the round does |

## One by one

Three builds ran at once because their passes were thought to leave workers idle. They don't. Three surveys still run together, but the rest goes by the dearest query first.
The first projection is then ready when its own work is done, and the last no later than before.

## Beside queries

Background work paused for any query, and got a tenth of the time if they never let up. Two users each asked a join on the source again and again, and a third a count five times a second. One run each:

| | The build, alone | Beside them | The count's median and 90%, without the build | With it | The join, without | With |
|---|---|---|---|---|---|---|
| before | 5.5 s | **67.7 s** | 49 and 86 ms | 43 and 74 | 2.5 s | 2.0 |
| now | 4.3 s | **11.6 s** | 52 and 94 ms | 57 and 99 | 2.3 s | 3.1 |

The first figures of each row were taken on colder code, which is why the old build seems to speed queries up.

| Option | Verdict |
|---|---|
| A build's tasks join the queries' line | Only its passes could. Its merges, tokenizing and sealing run on the ingest's thread and in its memory, behind slices that pause |
| A build has threads and memory of its own | A second tokenizer doesn't fit in 256 MB |
| A build goes before long queries | Each of those would wait for a whole build |
| **While a worker builds, all of its background work pauses only for queries under 0.3 s, and isn't nice** | Chosen. An ingest gains too for those seconds, as the holder of a lock does that inherits a priority |

The pause doesn't linger then. A trial of the source doesn't count, nor does the build of a guess, which no query is known to wait for.

## Waiting for the guesses

`projections --wait` returned before the guesses that follow an ingest had been made, so the benchmarks' first hour began with their builds.
No coordinator can tell whether another is still guessing or has found nothing, unless the catalog records it. Instead, one that is asked for the list of a new document with no projections guesses for itself, and says `guessing` meanwhile.
That can repeat the sample once for each coordinator.

The log of a busy hour then showed that [wide guesses had never been added](bugs/projections-long-definitions-were-refused.md). So the first hours that we measured on clusters lacked them for that reason too.

Settling took one round of queries that led to no new projection for its end. A slow scan leads to one only the second time, so it now takes two.

## What is left

- **10 s needs another design.** Cells are made as text, spelled and tokenized again, which is 40% of a build. Sorting stored columns as they are would save most of that.
- A projection is still built whole for each version and each append, and only after the commit.
- A worker's first build costs 2 to 5 s more, since the warm-up has none.
