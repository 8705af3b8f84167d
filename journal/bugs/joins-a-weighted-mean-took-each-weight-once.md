# A weighted mean after a join divided by too little

**Found by** a model testing the fix of [joins/05](joins-05-arithmetic-on-pairs-went-by-spelling.md).

**How it showed.** After `group by`, `sum($o/p * $u/r div sum($u/r))` gave a mean above every value where a user had several orders. So did `sum($o/p * $u/r) div sum($u/r)`.

**Cause.** The first sum goes over the pairs, and a path has each node once.

**Fix.** Where a sum over pairs is divided by the sum of one of its factors, that goes over the pairs too (`WeightedMeans`). The evaluator has its own account of the rule.

Taking every aggregate inside such arithmetic over the pairs was considered. It would leave the commoner spelling wrong, and change `$o/p - avg($o/p)`, which has a plain meaning already.
A divisor that a `let` names is still XPath's sum, as the manual says.

The first fix knew only a bare sum of a plain path. A model testing it still got 48 for a weight with a predicate or a default, and for a divisor that was scaled or cast (queries10/02). Those now count too.

**Cost.** A changed answer.

**Tests.** `joins.json.xq`, and `of-group` in `joins.grammar`.
