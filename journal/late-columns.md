# Columns that only the page shows

**Problem.** "The ten busiest users, with the median of each" computed a median for each of a million users, and sent it through the exchange. Such a column cost 2 to 5 times as much as the count that ranks them.

## Options

| Option | Verdict |
|---|---|
| Rewrite the query as two, the second with a filter on the winners | An error in a group that loses would come or not, by the plan that was chosen |
| Always rank first | With few groups it adds a pass and saves nothing |
| Remember which plan a form needed | Its literals decide how many groups there are, and a first query gains nothing |
| **Start as before. If the first receipts show many groups, start again with a plan that ranks first** | Chosen |

It starts again within the first quarter of a pass, if there are 32 groups for each one up to the page's end, and a task keeps 1,000. The second plan has the same operators and checks.
It only narrows the tables that no check, filter, order or total over groups needs. Its last round merges only the partitions that have a winner.

## What it gained

On 4 million events with 980,000 users, [measured as here](rows-as-columns.md), in two or three pairs. The count alone takes about 900 ms.

| Beside the count | CPU ms before | After ÷ before | MB sent, before and after |
|---|---|---|---|
| a distinct count | 2,056 | 0.48 (0.47 to 0.50) | 69, 21 |
| the greatest string | 4,567 | 0.22 (0.21 to 0.23) | 47, 21 |
| a median | 3,068 | 0.35 (0.32 to 0.35) | 61, 18 |
| a distinct count and a median, with `[position() <= 10]` | 4,967 | 0.29 (0.28 to 0.29) | 108, 18 |

The last two have the shorter ids too. **It is a trade:** the members' filter runs twice, so a very costly filter beside a cheap column could lose. That wasn't measured.

## What failed

- **`$e[1]/x` gains nothing.** The grouping itself and some checks need each group's first member, so that table can't be narrowed. Starting again in the second pass took 1.49 of the time, and in the first 1.05 and 1.12.
  A query now never starts again once a full pass has ended.
- Where most groups tie, all were sorted by key to find the page's. A sample now gives a bound. We expected a sixth less for unique keys, and measured 0.97 (0.92 to 1.05), and 1.01 for a page in the order of keys.

## With real processes

On four workers with heaps of 256 MB, the first three pages were those of the whole stored tables. The pass that was cut short took 2 to 8% of the task time, and the pass for the winners about a fifth.
