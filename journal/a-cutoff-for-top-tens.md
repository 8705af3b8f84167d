# A cutoff for top tens

## The problem

A third of the dearest forms without keys are top tens. Each task of 8 MB ranked its rows, found the positions of its best and read their cells, and all but ten of those rows then lost.
That was about half of `largest-clades-of-a-mutation`, a third of `prior-art`, and two thirds of `largest-payments`. A cell or a position costs a pass over its tile however few rows want it, and with ten rows to a task nearly every tile has one.

## Options

| Option | Verdict |
|---|---|
| Tasks of one call share their best rows | [Built and taken out](the-dearest-scans.md): a task was no longer a pure function |
| Read cells at the end of a task, for only its last ten | Not built. Ten rows still lie in two thirds of ten tiles, and those would be opened twice |
| List keys, and read the winners' cells in a second pass, as is done for whole nodes | Not built. It takes the same round, and leaves the ranking and the positions in every task |
| Start all tasks, and send the rest again once the first have filled a list | Not built. Look-ups would lose nothing, but workers merge their outputs, so a pass that is cut short can't tell which tasks it has had |
| **One task in 32 runs first, and the others are sent its best rows** | Chosen. No chunk is read twice, and the cutoff is part of a task's input |

A task starts its list from those rows, so no operator changed. About 320 rows of the whole document beat the tenth of the first wave, whatever its size. So the gain grows with the chunks: at 500 about half of the tasks still have a row, and at 3,750 one in twelve.
The last chunk is in the first wave, since keys often rise along a document.

## What it costs

One more round, in which each worker has a few tasks. So it takes 480 chunks, and 40 for each worker. **A sorted look-up pays that round for nothing,** since its first wave fills no list. Nothing tells it from a rare filter beforehand.

## What it gained

On 4.2 GB of `phylogenies`, which is just past the threshold, `largest-clades-of-a-mutation` went from 354 task ms a GB to 255, with the same answer. Those are medians of one thread's CPU time, with both builds side by side for 50 s.
On 100 MB, with no cutoff, the two builds take 388 and 375. Ranking and reading rows are now a tenth of it, and its filter two thirds.
No other form was timed at that size, and the wait for the extra round wasn't measured on a cluster.
