# leads-lower/05: a sum as a position, and the greatest of 99 fields, were refused

**Found by** a model testing the answers.

| Query | Cause | Fix |
|---|---|---|
| `let $n := 2 return //*/ancestor::*[position() <= $n + 1]` | a constant position is told from the predicate's syntax, with literals put for variables | sums and differences of such numbers become literals too, once the predicate has been refused |
| `max((f0, … f98))`, `QUERY_TOO_COMPLEX` | the items' totals were joined in one chain, three operators for each | a list of over 48 is joined by halves |

**Cost.** The first has a plan for each value.

**Tests.** `ComputedPositionsTest`, `LongConditionsTest.theGreatestOfManyFieldsIsTaken`, `LongSeriesTest`, and the rule `by-variable` in `composed.grammar`.
