# Joins

## The problem

Real dumps are flat rows with an id and a parent's id. The release refused every natural join with `NOT_LINEAR`. In trials, "who replies to whom" took six rewrites, and ended as a `group by` over a union that packed
two authors into one string.

## Where the algebra stands

| Option | Verdict (reasoned) |
|---|---|
| A tree of scan, filter, join and group above the translator | Every expression over a pair would have to be split, by its text, into each side's columns. `$p/a/b[c]/string-length(.)`, functions and `let`s make that a second translator |
| Only look-ups, with each row's matches as a list on that row | Two shuffles and two passes for every join, and a hot key's list is on one row |
| **A join is a link of a `Route`** | Chosen. Routes already are an algebra of relations between rows, which every path, aggregate, position and error is written against. All of those worked on joins unchanged |

A side is `KeyedRows`, and there are four relations (`Matching`):

| From | To | A value travels |
|---|---|---|
| a row | its matches (`KeyLookup`) | as a total by key, which is looked up: broadcast if small, asked for otherwise |
| a pair | its row on one side (`PairRows.Side`) | as a column of that side's table |
| a row | its pairs | as a look-up by the row's identity |
| a row | its matches that pass a condition on the pair (`ThroughPairs`) | by the last two |

| Rule | Class |
|---|---|
| Clauses go to the side that they are about, and equalities become keys | `JoinClauses` |
| An equality of JSON values is cases of one type each, as for any comparison | `Equijoin` |
| Matches get a row for each pair only when something lists them or uses both sides | `PairedNodes` |
| A sum of products of each side's own numbers is a sum over keys | `JoinTotals` |
| The larger side is filtered by the other's keys | `SmallSide` |

A side's table is a `GroupTable` whose first keys are the join's. So keys are encoded, hashed and partitioned in one way, and spilling, forwarding and recomputing after a loss needed no new code.
`Pairs` are rows of the groups' scope, handed to sinks 8,192 at a time and never stored. A round counts them first, so the limit is met quickly and doesn't depend on the partitions.

Lowering asks for far more columns than it uses, as when it only wants a value's type. So tables take columns on demand, and `JoinTable.dropUnread` removes the rest at the end.

## Hoping

Two things make an exact plan dear. Any named member may be repeated, so a key is in general a set, and a pair may meet twice. And `$b/x + 1` may fail only if `$b` is in a pair, which takes a semi-join back from the pairs.
The first plan assumes one value, and checks all of a side's rows. If any check fails, the query runs again with `SetPlan.BY_KEY`, as an overflowing set already did. The differential tests run both plans of every query.
The cost: a real error, or a repeated XML child as a key, takes two runs, and the second lists its pairs.

## Narrowing

Which side is small isn't known when planning. A pass over one tile in 16 counts both. If the smaller has at most 4 million rows, a pass hashes its keys, and the third pass filters the other side by a
Bloom filter of 2 bytes a key. Up to 500 distinct keys also ask each tile's index. Counting all tiles would evaluate a dear predicate three times.

Keys of 24 bytes or more that their first 16 tell apart get a second filter on those, so that a hash stored by position is spelled only that far.

## Hot keys

With all rows of a key in one partition, joining 4 million events to three rows by their collection ran out of a 256 MB heap, and so did a join that should have been refused. The sample now also counts keys (`KeySlices`).
The side with more of a hot key cuts it into slices of about 16,000 rows, and the other side's rows go into each. Slices are ranges of position, and not a hash, so that each partition's pairs stay in their order.
The sample's own pairs are a lower bound, which refuses the worst joins before anything is exchanged.

## Figures

On 4 million events in JSONBench's shape (1.9 GB), on four vCPUs of a host at a load of 60 to 110, where runs differ by 30%. Medians of one series each, and no peer was run beside them. All forms of the sum gave one answer.

| | In one process, CPU ms | Four workers of 256 MB: wait, ms | Their CPU ms |
|---|---|---|---|
| the delay from posts to replies, by `group by` as the release needed | 445 to 761 | 303 | 1,005 |
| the same as a join, with only posts on one side | 316 | 370 | 1,165 |
| `join-plain`, which has all events on that side | 500 to 630 | 346 | 1,185 |
| `semijoin`, unchanged | 310 | 368 | 1,260 |
| the median delay, by `let` | 565 | 618 | 2,035 |
| who replies to whom | | 1,008 | 3,450 |
| a count of 5.5 trillion pairs | 85 | 162, cold | |
| listing those: out of memory after 14 s, and now refused | | 473, cold | |
| 5 million pairs on two hot keys: out of memory, and now | | 4,858, cold | |

The peers' kit has twice the events on twice the cores, and there the best peer takes 80 ms for the join and 138 for the semi-join. **So we miss both, by about four and three times.** In `join-plain`'s profile, spelling and hashing every event's id was 38%,
numbering keys 15%, and the partitions 9%. On real workers the partitions take two to four times as long as in one process, and we don't know why. The filter on starts and packed totals together moved the best run from 563 to 496 ms, which is within the noise.
The table is from before any smaller side filtered; it then had to be a third of the other's size. That change wasn't measured.

A worker was killed during each of four of these joins, and all gave the same answers. The fault checker first reported 36 wrong sums. Its model was wrong: it compared two XML attributes as numbers, where XPath compares strings.


## What failed, and wrong guesses

- **Semi-joins by key.** We expected `count(X[k = /Y/k])` to gain from counting both sides by key, with no answers sent back and no second run of the tasks. In CPU ms, by key against today's asking: 324 and 310 on the events, 102 and 122 with all ids of
  a forum, and 56 and 18 with a small set. So semi-joins still use `Grouping.contains`, and `Asking` stays, since outer joins need it too. That was in one process; with a network, by key may yet win on large sets.
- `median($c/t - $p/t)` after `group by`, as a user wrote it, is an error in XQuery. The parser now reads it for each pair (`ArithmeticOnPairs`), only after a join, where no earlier query could have meant otherwise.
- The sample of hot keys asked for a tile where a side was known to be empty. The random joins found that at once.
- A path from the matches, such as `$b//c`, was refused as ambiguous, because a look-up didn't say that its targets lie apart. `SetsTest` found it, and the random joins now have it.

## Several documents

`doc()` and `collection()` aren't built. The relations above never take a column from one side's rows to the other's except through a sink, so the sides can already be in different documents. What is missing:

1. **A source for each operator.** Leaves of the document's scope (labels, values, positions) get the number of a source, which `Operator.widen` passes up and `Graph`'s key includes. `Scopes` then refuses a mix, as it does for groups.
   `Focus` carries the source, `doc('x')` is a `Jump` to another's root, and `Compilation.profile()` goes by the focus.
2. **A source for each `Pass`.** `Schedule` splits each step's targets by source, and `Driver` keeps a layout, shortcuts and boundaries for each. Passes of one step can be sent together.
3. **A task names its version,** and the catalog pins all versions in one entry. A node's reference names its document. Order between documents is by source and then position, which is one more key in `naturalOrder`.
4. `collection()` is one source whose skeleton has the documents' skeletons side by side, under the union of their profiles.

## What is left, in order

1. Hot keys aren't cut in the second join of three sides, nor in the plan that doesn't hope.
2. A side whose rows all differ still numbers each of its keys, texts and identity, in the task and again in the partition. Rows that are never merged would need only the join's key numbered, on one side.
3. A small side is broadcast only for look-ups. Listed pairs shuffle the large side's matching rows even when the other has ten.
4. `min` and `max` of a difference, a `group by` that only counts, and keys of several values or types list their pairs, and needn't.
5. Refused: `return ($a/x, $b/y)`; `$b[1]` of a look-up after `group by`; `every` over a path from the root; equalities joined by `or`; a second side in descending order.
6. Joins in the busy hour's mix, and a run on many machines.
