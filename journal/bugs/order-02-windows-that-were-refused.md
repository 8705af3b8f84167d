# order/02: windows that the manual allows were refused

**Found by** a tester and by the shared cases, on 0.6.0. None was a wrong answer.

| Refused | Cause | Fix |
|---|---|---|
| `sum` and `avg` of durations, over any window | Ranges totalled only plain numbers | They total durations too, and round an average as `avg` does elsewhere |
| `min` and `max` of strings over a tumbling window | The parser put a range in the window's place before any type was known, and dropped the join that takes any use | It does so only where the form shows that the values are no strings |
| `/json/_[day < $x/day][last()]` | Only the form in brackets was matched | The step is matched too, where its items have one parent |
| a median of a moving range, a distinct count of a range of values | Neither is linear. The messages blamed `subsequence`'s arguments, and a missing equality | Both now say what a range takes |

We considered keeping both forms of a tumbling window until types are known. Every pass over the syntax would have had to know a node with two meanings.

**Still open:** errors/02, a position after a look-up whose matches have several parents. Its message names the cause and the rewrite.

**Test.** `laps.jsonl.xq`.
