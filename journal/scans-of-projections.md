# The scans that read a projection

## The problem

[A top ten on a projection](first-projection.md) took 126 to 163 task ms a GB of source, where the target is 30. A plain loop at 2 ns a row would take 6.
We made the same shapes as files: 1 GB of comments under their authors (2.9 million rows in 200,000 arrays, the median of 8 and the longest of 143,524), and 1 GB of posts under their owners, in XML.

**We expected a slow kernel. Most of the gap was cold code.** Once compiled, the top ten took 17 ms on one thread. `bench/projections.py` starts eight workers with no warm-up, and times the 16th to the 24th run.
On four such workers, on a host with twice as many threads as cores, the medians of each 20 runs were 733, 320, 244, 172, 124, 85 and 60 task ms, and then about 50. No sample of the warm-up was of JSON records with an array of records under a fixed name.

## Changes

Thread CPU ms in tasks, in one process with a worker's compiler flags, on a quiet VM of 32 vCPUs (AMD EPYC). The eight queries took turns for 20 s. Each cell has the range of three processes' medians, alternately before and after.

| Query | Before | After |
|---|---|---|
| top ten by count | 16.4–17.2 | 15.0–15.9 |
| the same, of rows that pass a filter | 21.4–24.9 | 18.1–18.9 |
| a threshold on a sum | 11.9–12.6 | 11.6–12.2 |
| groups with a row on one day | 14.3–15.3 | 10.8–11.3 |
| groups that have a key | 1.7–1.9 | 1.7–1.8 |
| top ten by a sum, with a mean of doubles and a maximum | 82–90 | 77–82 |
| top ten in XML, filtered | 8.7–9.3 | 7.8–8.6 |
| a threshold in XML | 5.1–6.0 | 5.1–5.4 |

The changes were timed together. A gain is put down to one of them where a query hardly runs the others.

| Change | Its gain |
|---|---|
| A column that three quarters of a tile's rows have is stored by row. Every plane was packed for the path's rows before any work. Now only the result is (`ChosenPlanes`) | 24% on the day's rows. A threshold unpacks its numbers, and gained nothing that we could measure |
| A row's position counts the nodes before it on the planes of the runs, if a tile has at most eight kinds | 8% on the top ten by count |
| Totals over arrays leave out the other runs if few parents are asked about | At most 5%, on the top ten by a sum. We hoped for a third, but the column is still unpacked whole, and the winners have the longest runs |
| A sample of this shape in the warm-up | After 16 s of samples in one process, the first top ten took 57–72 ms, from 95–115. The top ten by a sum took 126–160, from 168–199. The rest stayed within their noise. It adds three queries to a round |

`bench analysts --set 7 --size 100MB --only ethereum,charities`, three times each on three workers with no warm-up: the geometric mean was 282–306 task ms a GB before and 269–300 after. No question's median rose by over 9%, and runs differ by more than that.

## What is left

A filtered top ten still costs three times a plain loop, and the one with a mean misses the target by 2.6 times. Before these changes, about 45% of a top ten went on finding each *task's* ten rows, with their positions and keys.
A task has three or four tiles, so nearly every tile has some. A bound from a worker's earlier tasks would spare most of that. We didn't try it: a task's output would no longer follow from its chunk alone, and outputs are kept for later versions.

## Guessing fewer boundaries: rejected

A sum or an extreme under a guessed bit runs once for each world, and heavy ones had been seen at 0.4 to 0.6 of their time without guesses. We timed 20 forms with no guessed bits, as above, on 300 MB of clades and 150 MB each of a chain and a balanced tree.

| Form | Without guesses ÷ with: chain | Balanced |
|---|---|---|
| `count(//a[@w > 900]//b)` | 2.8 | 0.76 |
| `sum(//a[@w > 900]//b/@w)` | **1.8** | 0.76 |
| the same, of squares | 1.2 | 0.58 |
| a maximum, with a test on descendants too | 0.74 | 0.93 |
| a sum of squares, with that test and one more step | 0.64 | 0.70 |

On clades the sums and extremes took 0.63 to 1.0. So "guess only for masks and counts" makes the plainest sum on a chain 1.8 times dearer, and adds two supersteps. There the tiles above rule worlds out, so a guess is nearly free.

We then refused a guess only where numbers depend on bits from above *and* from below, since a piece's tiles are visited in one direction. That was worse: the least times on a busy host were 0.75 to 1.65 times the old.
Three of 17 forms took about 1.5 times as long or more. The schedule still guesses the remaining bits after the extra pass, so it pays for both.
Which plan wins depends on the shape of the pieces, which a rule on the plan can't see. Both rules were dropped.
