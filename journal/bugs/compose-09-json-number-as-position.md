# compose/09: a JSON number in a predicate was a condition, not a position

**Found by** a model testing composed queries against Saxon.

**Symptom.** `let $i := data($q/right) return $q/choices/_[$i]` gave every choice.

**Cause.** A JSON number is text with a type for each row, and only a number known before the run asked for a position. The evaluator had the same
gap, and one example, `//_[data(n)]`, had recorded it as right.

**Fix.** Rows whose value is a JSON number compare it with the position. Where positions can't be had, as on an ancestor step, those rows are a
`TYPE_ERROR`. Refusing there would have refused every XML query with an element's value in a predicate, since acceptance doesn't depend on the
document. The evaluator follows, and the old example now says `boolean(data(n))`.

**Cost.** `[data(n)]` on JSON numbers changes its meaning; `[n != 0]` has the old one.

**Tests.** `ExamplesTest`, in `positions.json.xq`. On the last release all four cases fail.
