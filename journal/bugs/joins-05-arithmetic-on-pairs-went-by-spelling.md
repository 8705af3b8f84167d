# joins/05: arithmetic on pairs lost its guards, and went by spelling

**Found** by a model testing joins.

**Seen:** after a join and `group by`, `sum($o/price div $u/rate)` failed for groups that a `where` or an `if` left out. It got `MORE_THAN_ONE` with a side in a variable, an outer factor, or `stddev`. On two variables of one side it multiplied the standard's answer by the matches.

**Cause:** the parser moved the argument into a `let` before the `group by`. It knew a join by a path written from the root, and took any two variables for two sides. The evaluator got the same rewrite.

**Fix:** `Sides` follows which loops each variable's items come from. `ArithmeticOnPairs` only marks the argument, and `EachPair` translates it in place, on the members of the groups that are live there. Operands of the whole group are computed once and sent to the members. The evaluator keeps each group's tuples, and has its own account of the sides.

**Cost:** a guard, or an operand that is an aggregate, takes a look-up from members to groups. Arithmetic on one side gets `MORE_THAN_ONE` if it has several values and the join repeats them, since it could be meant once for each item or for each pair.

**Tests:** `joins.json.xq`, and `SpellingsAgainstSaxonTest`.

Taking each distinct combination of the operands' nodes once was considered, since it would agree with the standard wherever that answers. In a join of three it drops the orders that share a user and a product, so the pairs are the tuples that `count($a)` counts.

The first fix left all arithmetic on one side to the standard. A model testing it found that `sum($price * $qty)` by country then failed, though each order has one user (answers9/09). Such a group now goes over its pairs.

All of this was later [deleted](joins-a-weighted-mean-took-each-weight-once.md#the-last-fix-delete-the-guess).
