# compose/13: a fold raised `MORE_THAN_ONE` for several nodes that gave one result

**Found by** a model reading the compiler, while it mended the other composed queries.

**Symptom.** `1 + $n/*/(if (self::b) then local:f(.) else ())` failed on a node with one `b` among other children.

**Cause.** The check counted the nodes, since which of them give a result is known only once the recursion is solved.

**Fix.** A body is read a second time for its errors anyway. The first reading still counts nodes, as a suspicion, and the second counts results.

**Cost.** Where such a path may have several nodes, the plan solves for presence, which has the limit of four totals.

**Tests.** `ExamplesTest`, in `folds.xml.xq`, and a rule in `composed.grammar`.
