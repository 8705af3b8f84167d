# answers/12: three departures from XPath that the manual didn't list

**Found by** a model testing the answers; two were an earlier one's leads.

| How it showed | Cause | Fix |
|---|---|---|
| `xs:boolean` of the JSON number 2 was a `TYPE_ERROR` | it was cast by its spelling | it is cast as a number |
| `2026-01-01T24:00:00` was `NOT_A_DATE` | hours went to 23 | it is the next day's start |
| `number('x') idiv 1` was NaN | every operator passed NaN on | it is `NOT_A_NUMBER` |

The reference evaluator had all three too, so the random queries couldn't see them. The comparison with Saxon skips cases in which either side raises an error.

**Cost.** A query that relied on NaN from `idiv` now fails; `floor(a div b)` gives NaN.

**Test.** `standard.json.xq`.
