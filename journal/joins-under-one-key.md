# Joins under one key

## The problem

On [an unseen set](where-the-time-goes-with-cheap-builds.md), two joins that no projection served cost 830 and 1,728 task ms a GB, and set the p99. Each document of such a set has two joins, so one unserved form in thirty is enough.
The rewrite knew a few patterns. It refused keys that repeat on both sides with a condition between them, a row for each pair, and many spellings of what it did serve.

## The decision

**Once both sides lie under one key, a row's matches are its siblings.** So there are two general steps, and no pattern for each question.

1. `JoinLoops` brings every spelling to a look-up, `ROWS[filter][key = $row/key]`: a `where`, a `some`, a key that a `let` names, a loop in a `return`, a set that is `distinct-values` or a loop.
2. `Joins` makes that a path to the siblings. If they are used together with the row, it takes the first of these that applies.

| Case | Way | Pairs are |
|---|---|---|
| the matches' key is unique | the path is marked as having one node, so values come down it in place | not made |
| the row's own key is unique | each match steps back to that row | not made |
| both repeat | `LocalJoin`: each partner's values travel along the path with its position, and the pairs are parts of the row | made in the row's tile |

`LocalJoin` offers the four relations that [an exchanged join](joins.md) has between pairs and rows. So predicates, `let`, `group by`, sorts and errors worked on it unchanged, and its first run gave right answers.
No query can name it: on a source it would be quadratic in a parent's children.

| Also | How |
|---|---|
| a row for each pair | the loops' order is spelled out as a sort by `count(preceding::*) + count(ancestor::*)`, which are stored like any other count |
| several equalities | one key of several parts. The first alone is refused unless a side is unique |
| dates and times as keys | the build checks that all have one form and no offset, so that equal instants are equal strings |
| a count of rows with several keys each | the nodes with one key are the rows, and their owners' distinct ranks are counted |

## Costs

CPU ms a GB of one thread, the best of many runs on 40 to 100 MB, source and projection in turn. The host's load was 30 to 55 on 32 cores, and the source's figures varied up to fourfold between runs, so this has their least.
The source pays for no network here, which flatters it. Each projection took one pass, where the source took two to four.

| Question, on insurance claims unless it says | Source | Projection |
|---|---|---|
| `join-readmissions` | 537 | 234 |
| pharmacy claims after a stay | 444 | 148 |
| a member's first dental claims | 960 | 161 |
| pairs of stays, by both payers | 238 | **382** |
| duplicates by member and day, with every row on both sides | 1,746 | 531 |
| claims that a correction has raised, by `some` | 491 | 21 |
| the largest corrections, listed | 701 | 140 |
| `join-cited-from-elsewhere` | 366 | 13 |
| `join-patents-citing-a-firm` | 62 | 11 |

On three workers that shared four cores of that host with five coordinators, `bench analysts --set 10 --phases settled` gave these task ms a GB, with the supersteps. Task time there includes waiting for a core.

| Question | MB, askings | Source | Projection |
|---|---|---|---|
| `join-cited-from-elsewhere` | 400, 10 | 1,232 (12) | 27 (2) |
| `join-readmissions` | 400, 10 | 2,047 (10) | **2,082** (2) |
| | 300, 121 | 1,050 (10) | **859** (2) |
| `join-raised-corrections`, served before too | 400, 10 | 993 (10) | 84 (4) |

There the readmissions lose their exchange, but hardly any task time. We don't know why that is four times the figure above. The corrections are six times theirs, so small tasks may be part of it.
The first askings run cold code, since a worker's warm-up has no local join. No run on many machines was made.

**So local pairs at first missed the aim of 100.** They cost about 350 ns for each row that has partners, and the profile is flat: each value that crosses takes four scans of objects, and a condition on two JSON dates has five such values. Finding positions is a tenth.

| Change | By itself |
|---|---|
| stepping back to a unique row, and turning a loop in a `return` round | 218 to 32 |
| a partner's value is found once for all its pairs | 28,300 to 8,300 with about 50 pairs a row; 272 to 258 on the readmissions, which is noise |
| a key of several parts | 7,005 to 531 on the duplicates |
| a parent's object without a sweep of the tile | within the noise, and left out |

## Partners as columns

The readmissions were still the dearest settled form of the seen sets. **The factor of four on a cluster was mostly cold code and waiting for a core:** three workers reported 590 task ms a GB once warm, of which their task threads ran for 340, against 260 in one process.

We had called the profile flat, and the cost one for each row with partners. But only one claim in twenty is a stay, and the work was for each row of the tile: five scans of objects, and the positions of all its nodes.
None of that is needed when a row's partners lie in its own tile. Sets already remember their members, for [comparisons within records](comparisons-within-records.md), and the list of partners now does too.
So the partners' rows are found once (`NearPartners`), and each value moves as a column. Two times are then compared as they are stored. Only a key that goes on in another tile still takes objects.

Thread CPU ms in tasks for each GB of source, on the projections of 100 MB of claims. Both builds took turns in one process, on an Intel VM at a load of over 100. Cells are medians of 15 or more pairs, with equal answers.

| Question | Before | After |
|---|---|---|
| `join-readmissions` | 271 | 93 |
| pairs of stays with different payers | 160 | 38 |
| pairs of stays, by both payers | 308 | 77 |
| a sum over the matches above a hundredth of the row's amount | 189 | 77 |
| a test of both sides' strings, concatenated | 161 | 78 |
| a member's first dental claims | 166 | 106 |
| pharmacy claims after a stay, summed by state | 838 | 392 |
| duplicates by member and provider, with every row on both sides | 1,754 | 901 |

The readmissions took 0.41 of their time by this change alone. The table also has two smaller ones: a row's constant goes to its pairs as a constant, and its wide number without an object. The second took the sum from about 140 to 77.
The pharmacy claims are summed once each, so their pairs are grouped by position, in two passes. The duplicates have so many pairs that comparing their ids is three quarters of the time. No run on a cluster was made afterwards.

## The count

A model wrote 48 further joins on the documents of set 10, in two rounds. It had read the rewrite, so they are not unseen.
Of the second round's 20, which were written after the mechanism, 10 were served at once and 18 after more spellings were added. Of all 48, 44 are answered from a projection, each as the source answers it.
The others are a second join by another key, a key that is `string(…)` on one side only, and two that group or look up rows with several keys.

## Not built

| Option | Why not |
|---|---|
| pairs only within a tile, with no objects | most tiles have a key that goes on in the next, so the builder would have to cut at keys, and one hot key would lose the whole plan |
| partners packed into strings by the rewrite | types and errors would be lost |
| storing the pairs | quadratic, and for one condition only |
| a second join by another key | its rows would have to be exchanged, and a projection can't name a third side |

## Wrong guesses

- That `ROWS[key = $k][1]` means the first match if there is only one. The source refuses it when the rows have several parents, and the random queries showed that at once.
- That a key's variable can be known by its shape alone. `return $k` carried that shape out of its loop.
- That the first equality is enough for a key. It made duplicates four times dearer than on the source.

A tile with over a million pairs fails, and the source then answers.
