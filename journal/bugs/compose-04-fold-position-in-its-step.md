# compose/04: a predicate that recurses counted positions along the whole path

**Found by** a model testing composed queries against Saxon.

**Symptom.** `$n/s/n[position() = 1 and local:f(.)]` was answered as `($n/s/n)[…]`.

**Cause.** `Formulas.exists` split the predicate from the path, and numbered all of the path's targets.

**Fix.** If the predicate asks for a position, the last step is read by itself, inside the rest of the path.

**Cost.** None: there is one total for each step either way.

**Tests.** `ExamplesTest`, in `folds.xml.xq`. On the last release the three cases with `position()` or `last()` in such a predicate fail.
