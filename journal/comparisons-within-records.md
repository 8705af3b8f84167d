# Comparisons within records

## The problem

Two forms of set 10 set the busy hour's tail. One compared an item with its previous sibling, and one with another list of its record.
The profile of all sets together is flat, so we wrote 85 more questions of the kinds that analysts ask, on the same documents, to find slow ways that no set takes yet. **That found costs of up to 2,900 task ms a GB, where the sets' worst is 700.**

Figures are one thread's CPU ms in tasks for each GB of source, on 100 MB of each document, with a worker's compiler flags. Commit 1e1633d1 and this work ran side by side for 120 s, on two cores each of a 32-vCPU VM at a load of 40, with all forms taking turns.
A cell is the median of the last half of some 47 runs. Forms that nothing touched differ by up to a tenth, and one by 1.4 times, which we put down to the compiler. All answers were the same.

## Changes

Each form hardly runs the other changes.

| Cause | Change | Form | Before | After |
|---|---|---|---|---|
| A test of the nearest sibling compared two maxima of positions, which takes the ranks of every folded node | A mask is carried along siblings up to the next candidate, on runs or on links, and the column follows packed | `goals-from-corners` | 304 | 22 |
| | | `[preceding-sibling::event[1]/@type = 'corner']` | 221 | 8 |
| | | `[procedure = preceding-sibling::_[1]/procedure]` in JSON | 1,123 | 192 |
| Sets were numbered only if a row owned their members. One that came down from the record was a trie of objects, for every record | A set remembers whose it is, and only the rows that pass the earlier tests are judged | `late-goals-by-substitutes` | 353 | 191 |
| | | `[not(@player = ancestor::match/team/player/@id)]` | 1,910 | 480 |
| The sweep along an axis visited every row | It visits the forest of the rows that ask or give | `[@card = 'red'][@player = preceding-sibling::event[…]/@player]` | 439 | 128 |
| Two timestamps were spelled to be compared | They are compared as stored, and so are integers | `[service/end > service/start]` | 305 | 30 |
| Two strings were compared by a call for each pair, in arrays that grew anew for each tile | Stored lengths go first, then the first eight bytes without a branch. The arrays are kept | `cross-border` | 130 | 71 |
| | | `replies-to-oneself` | 205 | 153 |
| | | `[contains(text, product/store)]` | 725 | 433 |
| `contains` spelled every string of a grid | The word is tried at each position, on the planes | `similar-hosts` | 182 | 28 |

The mean of the sets' 113 forms without keys or joins fell from 80 to 71, and those over 100 from 25 to 22. [Top tens](a-cutoff-for-top-tens.md) gain only on larger documents.

## What is still over 100

| Form | Now | Where its time goes |
|---|---|---|
| `largest-lines`, `parts-over-the-whole`, `largest-by-assets`, `largest-invoices`, `gross`, `lines-over-the-total`, `revenues-of-a-year` | 660, 626, 475, 351, 326, 185, 173 | set 9's few huge amounts make several limbs of every column |
| `largest-clades-of-a-mutation`, `greatest-divergence` | 375, 223 | a tree has no paths, so each step is a scan of all rows. One step takes about 20 |
| `first-users`, `prior-art`, `largest-releases`, `largest-payments` | 248, 175, 125, 121 | top tens, here without a cutoff |
| `late-goals-by-substitutes`, `risky-handovers`, `replies-to-oneself`, `reverted-by-another` | 191, 183, 153, 141 | decoding and numbering strings, and the scans that bring them together |
| `citing-a-journal`, `median-reply-delay`, `replies-to-an-account`, `logging-delay` | 180, 170, 105, 119 | two or three passes |
| `bytes-of-images` | 102 | not profiled |

Of the new questions, `=` with the values of all ancestors on deep trees is the worst, at 800 to 2,600. What lies beyond a tile is still a set of objects, and each row that sees it makes one.
Two long lists compared in every record cost 500 to 1,600, about half of it in numbering the strings.

## What failed

| Idea | Result |
|---|---|
| For up to one row in 64, find each mark's parent or children by walking the links beside it | We reckoned 15 ns a mark against 0.44 a row. `largest-clades-of-a-mutation` took 0.91, others up to 1.12, and 97 forms on trees together 1.01. It was removed |
| A maximum over runs without a branch | 0.90 on one form and 1.15 on another, so it was removed |

## Distinct values of a record

A later round of 51 model-written questions found `count(distinct-values(lines/_/procedure))` at 360. Each value was spelled, hashed and chained to its record.
A dictionary's codes already tell equal values apart, and so do stored integers (`ValueCodes`). A record's members come together, so one loop without a branch counts them. Cells also no longer move their codes up a path before anybody asks for them.

Both builds took turns in one process, on an Intel VM at a load of over 100. The ratio is the median of 20 or more pairs.

| Form | Before | Ratio with stored codes | With the loop too |
|---|---|---|---|
| a match's distinct players | 218 | 0.50 | 0.35 |
| a claim's distinct diagnoses | 152 | 0.65 | 0.48 |
| a claim's distinct procedures, which are integers | 293 | 0.71 | 0.51 |
| `best-recorded-unreviewed` | 207 | 0.84 | 0.83 |
| `international-teams` | 69 | 0.97 | 0.89 |
| `late-goals-by-substitutes`, which only has the lazy codes | 210 | 0.98 | 0.97 |

That round left these slow ways:

| Form | Cost | Where its time goes |
|---|---|---|
| any distinct count within a record | a second pass | the first only looks for records with over 4,096 values. A plan could assume that there are none, but a wrong guess would waste a whole pass |
| `=` with the values of all ancestors, on long chains | 4,500 | three passes, with an exchange |
| a node's list against its parent's | 590 to 1,300 | the first item and the rest are compared apart, and each numbers the parent's values |
| distinct values below nodes that nest | 600 | a sweep of objects over every row |
| `string-join` of a list in every record | 580 | each item is concatenated with the separator and then copied twice. In a top ten, the check on its length joins the losers' too |

Choosing a tile's paths is a fifth of the dear forms on records, with no line over 1.1%. The forms on trees are as flat, at 110 to 285. We changed neither.

## Absent words

An absent word and `=` on generated prose [had gone from 3 to 9](the-word-index.md). For the absent word the index is only a quarter of that, and choosing the tile's view is over a third.
`=` walked every block to find the few that the index had left, which it no longer does. Neither was timed against the release again.
The filter of grams isn't idle: a list whose index is complete already has none, and the others need it for their rare terms.
