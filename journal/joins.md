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
Bloom filter of 2 bytes a key. Up to 500 distinct keys also ask each chunk's and tile's index, and more do so by their range. Counting all tiles would evaluate a dear predicate three times.

Keys of 24 bytes or more that their first 16 tell apart get a second filter on those, so that a hash stored by position is spelled only that far.

## Hot keys

With all rows of a key in one partition, joining 4 million events to three rows by their collection ran out of a 256 MB heap, and so did a join that should have been refused. The sample now also counts keys (`KeySlices`).
The side with more of a hot key cuts it into slices of about 16,000 rows, and the other side's rows go into each. A row's slice is a hash of its identity. At first it was a range of positions, which left out every join whose rows have none: the second of three sides, keys with several values, and sorted sides.
The sample's own pairs are a lower bound, which refuses the worst joins before anything is exchanged.

## First figures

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
- `median($c/t - $p/t)` after `group by`, as a user wrote it, is an error in XQuery. We read it for each pair after a join, thinking that it could mean nothing else. That was [withdrawn](bugs/joins-a-weighted-mean-took-each-weight-once.md): a sum beside it still took each node once.
- The sample of hot keys asked for a tile where a side was known to be empty. The random joins found that at once.
- A path from the matches, such as `$b//c`, was refused as ambiguous, because a look-up didn't say that its targets lie apart. `SetsTest` found it, and the random joins now have it.

## The second round

[Several documents](several-documents.md) has its own note. These changes came with it.

| Change | Where it shows | CPU ms a GB, in one process |
|---|---|---|
| A semi-join narrows either side by the other (`SemiJoin`) | a set of all ids | 480 to 127 |
| | a set of a few keys, which skip tiles and chunks | 72 to 26 |
| | the peers' `semijoin`, where one process has no exchange to save | 77 to **114** |
| A key of several JSON types is one key of several parts, and no longer a set (`KeyParts`) | ids that are numbers or strings | 7,256 to 220 |
| | keys that may be `null` | 2,016 to 97 |
| A smaller document is looked up, in the hope of one match for each row (`KeyLookup.hopedOne`) | events and their three kinds | 627 to 91 |
| Rows that can't merge aren't numbered, and pairs are ordered by a radix sort | releases and their originals, measured with all the changes | about 1,200 to 676 |

On the same 4 million events with four workers on four vCPUs, at a load of 60 to 80. Medians of one series each, in ms, with the workers' CPU in brackets. Both builds have the new loops for groups.

| | Before | After |
|---|---|---|
| `join-plain` | 386 (1,440) | 283 to 307 (955 to 1,095) |
| `semijoin` | 562 (2,205) | 278 (920) |
| a set of all ids | 1,133 (3,175) | 185 (560) |
| a set of a few keys | 92 | 50 |
| a set that nearly half of the rows are in | 188 (685) | **233** (775) |
| who replies to whom | 822 | 580 |

**`join-plain` still misses the peer's 80 ms by more than three times.** In its workers' profile, spelling ids is 27%, Netty and TLS 16%, the JIT 9%, probing the filter 8% and the collector 7%.
The ids are all different, so a dictionary's codes save nothing there.

- A semi-join now takes a pass more than it did, over the sample, and two more if the asking side is the smaller. We had set out to take fewer.
- 81 to 85% of a repeated semi-join's profile was a cache that hashed a message of megabytes for every task.
- Looking up a document of equal size was slower than pairs, 1,376 against 720. So it has to be tiny, or about a thirtieth of the other.
- A filter beside a table made two broadcasts, and `ManyWorkersTest` counted twice the fetches. A superstep's results now travel as one.
- A new path for rows with few keys gave pairs the values of other rows, once rows were no longer numbered. A changed answer in the benchmark found it before it landed, and `JoinsTest` now has it.
- Random joins across documents met a word and a number in a second key, on items that the first key didn't pair. The engine fails there, as the manual allows, and nested loops don't.
  The judge now accepts that only if the evaluator raises the same code with the second key on all pairs.

## The third round

A later key's needless errors are [fixed](bugs/joins-a-later-key-failed-on-unpaired-items.md), and the judge's excuse is gone.

Four workers on four vCPUs, 1 GB a document and 4 million events. Medians of one series each, not in turn, on a host whose load rose to 90. So only the counts are firm, and no change was timed by itself. The answers didn't change.

| | Before: wait ms (CPU ms) | After |
|---|---|---|
| `contracts/join-before-their-framework` | 1,056 to 1,423 (3,770 to 5,040) | 488 to 674 (1,610 to 2,365) |
| `join-plain` | 222 to 435 (740 to 1,490) | 297 to 334 (925 to 1,060) |
| `reviews/join-lowered-ratings` | 168 to 245 (570 to 900) | **382** (1,385), the first series on restarted JVMs, with the same passes and partitions |
| `legal-entities/join-where-parents-are` | 168 to 238 (570 to 820) | 240 (790) |

| Change | Why | By itself |
|---|---|---|
| Null keys don't count toward a side's size, and stay out unless the other side has one | Four contracts in five have `"framework": null`. So the sides looked equal, neither was filtered, and a million rows went to slices of a key with no match | With the next: 244 to 252 partitions became 28 |
| A date's presence crosses a join as its instant | The date with its zone is a `BigDecimal` in a table, and travelled only to say that it was there | Three totals a row became two. Reading and writing it was 13% of the profile, and is gone from it |
| `FilterSize` counts the workers | Every worker gets the whole filter, but saves only its share of the rows | On 120 workers in one process, 156,000 keys against 400,000 rows take two passes and no filter. **Not timed on many machines** |
| A hash that was just listed isn't listed again | A common key would fill the filter, now that it isn't counted | Not measured |

`FilterSize`'s 1,500 ns a row is about the first join's task time over its 2.6 million rows, before these changes. Its 3 ns a byte, times the root of the workers, is a rough match to the 160 to 270 ms seen on 240. Its 20 ns a key on the driver is a guess.
The limit of 8 MB on a broadcast table stays: by our reckoning, asking's further rounds cost as much on many workers.

**`join-plain` still misses the peer.** Of a worker's samples, spelling ids and probing their starts is 27%, numbering keys 13%, Netty and TLS 10%, the JIT 8%, partitions 8% (with their share of the numbering) and opening pieces 7%.
Its task time is 28 ms for the sample, 99 for the filter, 437 for the sides and 241 for the partitions. In `discogs/join-issued-abroad` every row has both keys, so nothing is filtered, and both sides are exchanged whole.
Finding rows' positions, which only tell them apart, is 8% there and in the contracts' join.

## Against DuckDB

Nine joins on a Stack Exchange dump, an OpenStreetMap extract and XMark gave the same rows as DuckDB, 4,332 in all, compared without their order. They cover outer and anti-joins, three sides, keys with several values and a second document.
The trials' two joins across documents also agree, on stand-ins made from that dump. `collection()` without a pattern, as one user wrote it, is refused with a hint.

## What is left, in order

[What a join sends](what-a-join-sends.md) has the fourth round.

1. A stored hash for long, distinct strings, so that a probe spells nothing.
2. A small side is looked up only if it is second and in another document. Otherwise the large side's matching rows are shuffled, even when the other has ten.
3. The sample could be left out where counts in the skeleton already tell the smaller side.
4. Semi-joins share `SmallSide` with joins, but still end in `Grouping.contains`. Without a filter they use `Asking`, as large look-ups do.
5. `min` and `max` of a difference, a `group by` that only counts, and keys of several values list their pairs, and needn't.
6. Refused: `return ($a/x, $b/y)`; `$b[1]` of a look-up after `group by`; `every` over a path from the root; equalities joined by `or`; a second side in descending order.
7. The coordinator still makes every filter, and gathers every table that it sends.
