# known/14: errors where sequential evaluation has an answer (partly open)

**Found by** a model reading the journal and the manual against the brief.

**How it showed.** NaN from `number()` in a recursive function was `NOT_A_NUMBER`. An unused `let` or `order by` may raise an error. `MISLEADING_PATH` can refuse a right path. `QUERY_OUT_OF_MEMORY` is final, yet depends on the heap.

**Cause** of the first: a fold's summary is a linear form over exact decimals, which have no NaN.

**Fix.** NaN stands as 0 in that recursion, and a second one says where the result is NaN (`Nans`). It is a Boolean fold. That may ask only four questions about a node's children, where a
numeric one may have eight totals, so past four it runs as a maximum. The random queries no longer excuse this error.

**Cost.** A Boolean fold beside each recursion that can meet NaN, as one with `number()` can, in place of the check.

**Also done.** Wrong cases of `MISLEADING_PATH` (answers/09), and several queries that ran out of memory (groups/02, groups/04, files/04).

A `let` whose variable is never mentioned raises no error of the document's: its checks are withdrawn, and the reference evaluator skips it.

**Still open.** A `let` raises its errors for tuples that never reach its use, and an `order by` though nothing sees its order. XQuery allows both, and so does the reference evaluator.
A check is a mask on the rows of the node at fault, so narrowing it to where the variable is used would mean translating the value again at each use. That wasn't tried.

**Tests.** `composed.xml.xq` in `ExamplesTest`, and the rule `with-nan` in `composed.grammar`. `OpenBugsTest` has the open cases.
