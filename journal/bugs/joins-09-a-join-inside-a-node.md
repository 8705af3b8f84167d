# joins/09: a join inside a node or a group ignored its equality

**Found by** a model testing joins.

**How it showed.** `for $shop in /shop return count(for $o in $shop/order, $u in $shop/user where $o/@user = $u/@id return 1)` got `TOO_MANY_PAIRS` for 50,000 pairs.

**Cause.** Both sides were keyed by their owner alone.

**Fix.** The owner is now the first step of an ordinary join (`JoinClauses.Owner`), and the equalities follow it. So an item still fails only beside those of its own node.

**Cost.** Such a join is planned twice, since one that is refused goes back to the owner alone. Its pairs are listed even for a count.

**Second fix** (queries10/05, found by a model testing the first). With three loops, the plan for repeated children grew past the limits, so they got `TOO_MANY_ITEMS`. Nearly all of it only spared unpaired items from errors.
That part is now left out where it gets too tall, and after six uses in a query (`Compilation.recheck`). With four loops or more, that plan pairs by the owner alone, as 0.4.0 did. `JoinsTest` has both cases.

**Tests.** `OpenRefusalsTest`, and `inner-join` in `loops.grammar`.
