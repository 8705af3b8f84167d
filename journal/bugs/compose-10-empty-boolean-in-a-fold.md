# compose/10: in a Boolean fold an empty result became false

**Found by** a model testing composed queries against Saxon.

**Symptom.** With the leaf `$n/@on eq 'y'` and no `on`, `true() != local:f($leaf)` held, and the leaf counted as a result.

**Cause.** Boolean folds kept a value and dropped whether it was there.

**Fix.** A result is a `Verdict`: one formula for where it holds and one for where it is empty. Doubling the formulas would have doubled the totals,
of which there are only four. So a least fixed point first finds the functions that are never empty, and those whose emptiness needs no recursion
become plain masks.

**Cost.** None for a function that is never empty. One whose emptiness depends on its calls, through `eq` say, takes more totals, and past four gets
`QUERY_TOO_COMPLEX`; `boolean(…)` around its leaves gives the old meaning.

**Tests.** `ExamplesTest`, in `folds.xml.xq`. On the last release the last two cases fail.
