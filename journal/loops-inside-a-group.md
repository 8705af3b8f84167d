# Loops inside a node or a group

**Problem.** Four of the [80 tasks](tasks-of-new-users.md) were refused: the gap between an author's comments, bigrams, pairs of an author's subreddits, and a thread's greatest breadth.
They looked like four features. In each, though, an inner loop needs the whole sequence of the node or group around it, and a copy of that for each row is quadratic.

**Decision.** Join the rows with that sequence's items, by their owner. So the work, the hot keys and the limit on pairs are those of [joins](joins.md).

| Written | Is |
|---|---|
| `$s[$i - 1]` | a look-up by owner and position (`OuterSequence.at`) |
| a second `for` over the owner's items | pairs by owner (`OuterSequence.map`) |
| a `group by` for each row | one grouping with the owner as its first key, joined back (`Owned`) |
| `2 to count($s)` | the positions of `$s`, filtered, so it can't be longer than the document |
| `at` in a group | the one new operator: a group goes to one partition and is sorted there (`ClassPositions`) |

All but the pairs are tried only once the usual translation has been refused, so queries that worked keep their plans.

| Not built, and weighed only on paper | Why |
|---|---|
| Hand each member its group's sorted set | Each task would fetch every large group whole |
| Functions `lag` and `lead` | Not standard, and no help to the other three. They would save two passes |
| Number a group by ranges of its sort key | It would lift the limit of one worker's memory for a group. It needs a sample and a further round |
| Words by the same join | `$w[$i + 1]` is in the same tile, so it is read there. Filtered words still take the join |

**Cost.** CPU milliseconds of one thread, one run each on a heavily loaded host, in this order in one JVM. So the earlier columns include more warming up. Groups are skewed, with ten members on average.

| | 20,000, balanced | 20,000, a chain | 200,000, balanced | 200,000, a chain |
|---|---|---|---|---|
| the previous member | 181 | 217 | 847 | 323 |
| pairs of distinct values | 188 | 203 | 588 | 357 |
| groups in groups | 79 | 77 | 137 | 102 |
| the previous word | 85 | 67 | 194 | 118 |
| `random()` | 15 | 16 | 34 | 27 |
| `path` of one node, 9,000 deep in a chain | 54 | 125 | 82 | 93 |
| `path` of every node | 199 | refused in 44 | 870 | refused in 65 |

**Wrong guesses.**
- A look-up first checks rows without a match too, and the query runs again if one fails. The new look-ups didn't ask for that second run, so the last member's bad value failed a query that never read it. One of 3,000 random cases showed it.
- `group by` carried every variable along, even those that nothing uses later, and that alone refused 7% of the random cases.

A computed range of positions, and so a running total in a sorted group, [came later](running-totals.md).
