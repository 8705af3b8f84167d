# Running totals, ranks and sessions

**Problem.** Most of the analyses that [new users](tasks-of-new-users.md) couldn't write need order. A range of positions that follows `$i` was refused, or listed each group's pairs.
A sorted sequence could be numbered only up to 100,000 items. `count` and the window clauses didn't parse, and an inequality was refused as a join.

## The design

Everything becomes one form, `RangeLoop`: an aggregate of what the items in a range give. Each item's own aggregate is computed once. The items of one owner meet in a partition, where a sum is a difference of running sums,
and a maximum is a running one or comes from a segment tree.

| Written | Is |
|---|---|
| `$s[position() <= $i]`, `subsequence`, `for … at $j where $j <= $i` | that form. A `let` of one is put in the place of its uses |
| `$s[t <= $x/t]` | the same, with a key in place of the position |
| `[last()]` of a filtered range | the greatest position that passes, and a look-up |
| a window clause | a loop over the starts. The end is the least position from the start on that meets the condition, and the window is a range |
| a tumbling window that is listed | a join on the start of each item's window |
| `count $n` | the one new clause |

A tumbling window with both conditions looks like a state machine, but any item that meets the end leaves no window open. So a start counts if the last end before it is no earlier than the last start, which is two running maxima.

The parser writes window clauses out in plain XQuery, so the evaluator and a dozen analyses of the syntax tree need no case for them. The price is that the evaluator doesn't check that step. Saxon does.

| Option | Verdict |
|---|---|
| Nest the rows in a projection or a stored result, and scan along siblings | Not built. It has no limit on a group, but a query may not wait for a projection, `eval` has none, and one scan has a fixed width |
| A window as a join's matches, so that every function takes it | Not built. `[1]` among matches goes by document order, which would have been silently wrong in a sorted sequence |
| Number the rows, and send each row's range to the items (`ClassRanges`) | Built first. It takes any rows and any ends, and now serves ranges of values and rows that aren't the items |
| Total in the sort that numbers the rows (`ClassWindows`) | Built next. An end such as `$i - 6` is kept as a distance, so it doesn't wait for `$i`. Positions, neighbours and ranges share one sort and one look-up |
| Split a group by ranges of its sort key, and carry totals between the parts | Not built. It needs a sample and a round more. **So a sequence still has at most 20 million items, and one sort runs on one core** |

## Figures

6 million JSON lines (474 MB), each with a user (200,000, skewed), a country (40, the largest 29%), a random time and an amount with two decimals. CPU seconds of one process on three cores of a 32-vCPU EPYC VM at a load of 20 to 48,
in the last of two or three runs. DuckDB read a table in memory. Every answer was equal to its answer.

| | Ranges sent to the items | In the sort | As it is | DuckDB |
|---|---|---|---|---|
| `sum($e[position() <= $i]/amount)` by country | 13.8 | 6.4 | 4.7 | 5.7 |
| The same by user | 13.8 | 5.7 | 5.3 | 3.6 |
| `order by $e/time count $i` | 6.5 | 5.9 | 5.6 | 2.5 |
| Rank by country, as the last position with a new value | 16.8 | 12.1 | | 1.6 |
| The same as `count($e[amount < $x/amount]) + 1` | refused | refused | 5.8 | 1.6 |
| Sessions by user, by `previous`, and the mean of `max($w/time) - min($w/time)` | 47.4 | 23.2 | 17.9 | 5.2 |

The second column also sorts numbers without hashing them, and its rank compares with `number()`. The third writes the results in sorted order, and ran under a lighter load, so that change's own gain isn't known.

In elapsed seconds, the slower of two runs:

| | Spinecut | DuckDB |
|---|---|---|
| A running total in 40 uneven groups | 2.5 | 1.9 |
| The same in 200,000 | 2.0 | 1.2 |
| `count` after one sort of all rows | 3.5 | 0.9 |
| Ranks in 40 groups | 2.5 | 0.5 |
| The mean length of a session | 7.1 | 1.8 |

**The aim of being no slower than DuckDB is missed,** by 1.3 to 5 times in elapsed time. Sorting and totalling were 24% of the samples for the second column. Most of the rest is the exchange:
rows go to their partition, the results are partitioned again by row, and each later pass asks for them again. Sessions do that three times. To close the gap, the rest of the query would have to run on the sorted rows, in their partition.

## Wrong guesses

- We took Saxon-HE's lost windows for a fault of its optimizer, and switching that off changed nothing. It loses them where a window clause follows a clause with several tuples, so it gets each in a FLWOR expression of its own.
- We expected the sort to be the cost. In the first design 28% of the samples were in probing hash tables, for keys of three parts and for a position that each pass looked up again.
- A constant bound such as `[n > 1]` was first read as a second end of a range of values, which refused the query. It is a filter.

**Still refused.** An end that depends on the start, though a monotone one could be searched for. A median, distinct values or strings over ranges that overlap. A sum of durations over a range. An equality beside a range of values lists pairs, unless the query groups first.
