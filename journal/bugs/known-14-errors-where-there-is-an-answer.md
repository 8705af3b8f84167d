# known/14: errors where sequential evaluation has an answer

**Found by** a model reading the journal and the manual against the brief.

**How it showed.** NaN from `number()` in a recursive function was `NOT_A_NUMBER`. An unused `let` or `order by` may raise an error. `MISLEADING_PATH` can refuse a right path. `QUERY_OUT_OF_MEMORY` is final, yet depends on the heap.

**Cause** of the first: a fold's summary is a linear form over exact decimals, which have no NaN.

**Fix.** NaN stands as 0 in that recursion, and a second one says where the result is NaN (`Nans`). It is a Boolean fold. That may ask only four questions about a node's children, where a
numeric one may have eight totals, so past four it runs as a maximum. The random queries no longer excuse this error.

**Cost.** A Boolean fold beside each recursion that can meet NaN, as one with `number()` can, in place of the check.

**Also done.** Wrong cases of `MISLEADING_PATH` (answers/09), and several queries that ran out of memory (groups/02, groups/04, files/04).

A `let` whose variable is never mentioned raises no error of the document's: its checks are withdrawn, and the reference evaluator skips it.

A `let` also raised its errors for tuples that never reached its use, and an `order by` though nothing saw its order. A query that fails now runs once more in a `Lazier` form, if it has one.
There each `let` stands behind the conditions that don't need it, and a sort that is only counted or summed is gone. The evaluator shared that rewrite until [language10/01](language10-01-lets-and-sorts-that-failed-unused.md).
Rewriting every query was considered, but a value that waits for a condition can take a further pass. So only queries that fail pay, with a second run.
A model testing this found that guards inside a `where`, another `let` or a call were missed (language10/01); they now count.
A `let` doesn't move into a loop, which could be quadratic, nor in a query with `random()`. The manual states the rule.

**Tests.** `composed.xml.xq` in `ExamplesTest`, and the rule `with-nan` in `composed.grammar`. `UnneededErrorsTest` has the `let` and the sort.
