# The cells of a page

**This design is not in the product.** It saves CPU but takes more rounds, whose cost on many machines was never measured, and it does nothing for the forms behind the p99. Below, "now" is the prototype, to which the classes and tests belong too.

## The problem

Beside a count by 144,000 users, a median, a distinct count, a greatest string or `$r[1]/title` in each group [cost 2 to 10 times as much](what-a-shuffled-key-costs.md#what-is-left-in-order), though ten rows are shown.
Each takes a second table with every key, and `$r[1]` a look-up for every member too.

**A wrong guess.** We took this up for the busy hour's p99. But its six heaviest forms in sets 3 and 4 (`common-track-titles`, `largest-servers`, `reviewers`, `newcomers-a-year`, `one-time-posters` and `most-needed`)
have no such cell: what costs is their sort key, their filter or their total. **Their plans are unchanged, and they gain nothing.**

## Options

Only the chosen ones were built. The other verdicts are reasoned.

| When to rank first | Verdict |
|---|---|
| Always | A pass more for every report with few groups |
| By a sample of the tiles | A superstep more for the same |
| **Start as usual, and start again once the receipts show over 100,000 groups** | Few groups pay nothing. Up to one pass is lost, but no shuffle, so the coordinator remembers the verdict for the form and version |

| How to keep the errors | Verdict |
|---|---|
| Only for cells that can't fail | On XML nearly every cell has a check |
| Narrow the wanted members, and leave the live ones | A check on a group's own value would see a wrong one |
| **Translate the `return` twice: for all groups, and with members only in the page's. Keep the checks of both** | No error can be lost. What only the first one's cells needed drops out of the plan |

`PageCells` takes a column from the second translation if that saves a table which no filter, sort key or check needs. A median that is also the sort key stays as it was.
The check that `$r[1]/title` is one item would have kept the look-ups, so this plan checks that no member at all has two titles. If any check fails, the plan for all groups runs, and gives the answer or the error.

## What it gained

200 MB of `reviews`, the top ten of 144,390 users by count, with one more cell. Six vCPUs of an AMD EPYC VM at a load of 60 to 130.

CPU ms a GB on one thread with no exchange, the best of 8, so with the verdict remembered. The builds ran one after the other, once each. The plans for five groups are the same in both, and show the noise.

| The cell | 9b8b1022 | Now | Five groups: 9b8b1022 | Now |
|---|---|---|---|---|
| none | 182 | 209 | 21 | 19 |
| a median | 1,000 | 362 | 48 | 44 |
| a distinct count | 594 | 400 | 118 | 134 |
| `$r[1]/title` | 949 | 545 | 159 | 159 |
| the greatest title | 1,008 | 395 | 87 | 109 |

Waits in ms on four real workers on that host, as the median and range of five, in turn, with equal rows. One build ran all of them: `(query, ())` has its cells computed for all groups.
Most repeats took as many supersteps as a first run. We take it that they went to another of the five coordinators.

| The cell | All groups | A form's first run | Its repeat |
|---|---|---|---|
| a median, on a cluster that had just started | 864 (641 to 1,135) | 853 (436 to 1,327) | 789 (265 to 924) |
| a distinct count | 306 (210 to 345) | 229 (199 to 278) | 226 (125 to 279) |
| `$r[1]/title` | 464 (401 to 544) | 201 (180 to 236) | 154 (138 to 157) |
| the greatest title | 244 (206 to 299) | 185 (175 to 196) | 165 (156 to 221) |

Counts don't depend on the load. For 100,000 groups on 8 workers in `ManyWorkersTest`, workers fetch 437 to 445 KB for a count, and 412 to 427 KB with a median, a distinct count or a first member in its place.
But those take 5 or 6 rounds of tasks, and one more on a first run, where the count takes 2.

## What is left

- **Rounds.** Ranking, listing the page's keys and showing the rows are three rounds over the same partitions. At 20 to 40 ms a round on 240 machines, a small document with just over 100,000 groups may wait longer than before. That wasn't measured. The first round could return the keys and the other cells.
- A page whose groups have most of the members saves little, and still takes its passes.
- A check on a costly value keeps its table for all groups, as in a division by a distinct count.
- Totals of numbers and dates are still computed for all groups, as are the cells of stored results and of a FLWOR inside another expression, such as `(…)[position() <= 10]`.
- Each coordinator learns for itself, and `explain` shows the plan for all groups.
