# A weighted mean after a join divided by too little

**Found by** a model testing the fix of [joins/05](joins-05-arithmetic-on-pairs-went-by-spelling.md).

**How it showed.** After `group by`, `sum($o/p * $u/r div sum($u/r))` gave a mean above every value where a user had several orders. So did `sum($o/p * $u/r) div sum($u/r)`.

**Cause.** The first sum goes over the pairs, and a path has each node once.

**Fix.** Where a sum over pairs is divided by the sum of one of its factors, that goes over the pairs too (`WeightedMeans`). The evaluator has its own account of the rule.

Taking every aggregate inside such arithmetic over the pairs was considered. It would leave the commoner spelling wrong, and change `$o/p - avg($o/p)`, which has a plain meaning already.
A divisor that a `let` names is still XPath's sum, as the manual says.

The first fix knew only a bare sum of a plain path. A model testing it still got 48 for a weight with a predicate or a default, and for a divisor that was scaled or cast (queries10/02). Those now count too.

A model testing the clients then got three times the mean with `idiv`, with `sum(…)[. != 0]`, and with a weight that only one of the sums converted (clients12/07).
A weight is now known by its path, without conversions or a bound at its end, and a sum may have a predicate, a `!` or a rounding.
That was a longer list of spellings, and a model testing it found nine more (queries12/10). Now any last step or condition that needs only the weight is passed over, and so are a filter on its variable, a loop that converts it and a default for the dividend. So are `[1]` and a default on the weight's step. The evaluator lacks the last four.

**Cost.** A changed answer.

**Tests.** `joins.json.xq`, and `of-group` in `joins.grammar`.

## The last fix: delete the guess

Three fixes that read the query's text left sums that meet only inside a declared function, or as `sum(…) * (1 div sum(…))`, and a divisor that reaches the weights by another path (queries12/10).
Worse, `[sum(p*w), sum(w), sum(p*w) div sum(w)]` gave 40, 2 and 10: one expression had two values in one row.

| Option | Verdict |
|---|---|
| A longer list of spellings | Tried three times. Each tester found more |
| Mark sums over pairs and over nodes as values, and refuse their quotient | Not tried. It follows values through functions, but a client can still divide two columns |
| Delete `WeightedMeans` alone | The usual spelling would be silently wrong again |
| Delete `ArithmeticOnPairs` too | **Taken.** The product fails as in the standard, and the message binds both the product and the weight by `let` |

So the wrong guess was the first one: that giving a meaning to what the standard refuses can do no harm. It made the half of a formula work whose error would have warned of the other half.

With them went `Sides`, `EachPair` and the evaluator's `Pairs`, about 1,000 lines. The spellings that Saxon couldn't answer are now ones that it can.

**Cost.** Such queries get `MORE_THAN_ONE`. A `let` before the `group by` is evaluated for groups that a later `where` drops, so a guard has to move before it.
Where a group's pairs all have the same two nodes, as in some joins of three, the standard has an answer, and takes the product once.

**Tests.** `PlansTest.arithmeticOnAGroupIsToldToBindEachPairsValues` runs the message's own rewrite. Also `joins.json.xq`, `joins.grammar` and `spellings.txt`.
