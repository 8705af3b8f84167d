# leads11: six leads on queries

**Found by** a model testing the clients. Each was seen once. Five then failed a new test.

| How it showed | Cause | Now |
|---|---|---|
| A weighted mean after a join gave 1851 for 42.8 once `let` named its two sums | The divisor went over the pairs only if it stood beside the dividend | `WeightedMeans` looks through variables that hold a sum |
| `t < '1999'` counted nulls, and `t < '1999-03'` didn't | A year alone was no date | Nulls are missing beside four digits too |
| Bare years sorted before all dates of their CSV column | Codes that spell numbers sort as numbers | If all of those are years, they sort as text among the dates. Telling takes a pass, only in a column with both |
| `version = 3.1` found `3.10` | The literal is a number | Refused in a numbering, where it would find such a code. In any other column of codes it may be an amount, and still finds it |
| A computed column took the name `value` from a real one | Names went from left to right | A path or a variable keeps its name |

**No bug.** Groups of timestamps with several offsets come in the order of their keys' text, like any strings. An `order by` on them is refused. The manual now says so, and how to get the order of time.

**Tests.** `joins.json.xq`, `instants.jsonl.xq`, `CodeColumnsTest`, `PlansTest`, and a form each in `joins.grammar` and `strings.grammar`.
