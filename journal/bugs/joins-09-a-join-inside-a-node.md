# joins/09: a join inside a node or a group ignored its equality

**Found by** a model testing joins.

**How it showed.** `for $shop in /shop return count(for $o in $shop/order, $u in $shop/user where $o/@user = $u/@id return 1)` got `TOO_MANY_PAIRS` for 50,000 pairs.

**Cause.** Both sides were keyed by their owner alone.

**Fix.** The owner is now the first step of an ordinary join (`JoinClauses.Owner`), and the equalities follow it. So an item still fails only beside those of its own node.

**Cost.** Such a join is planned twice, since one that is refused goes back to the owner alone. Its pairs are listed even for a count.

**Second fix** (queries10/05, found by a model testing the first). With three loops, the plan for repeated children grew past the limits, so they got `TOO_MANY_ITEMS`. Nearly all of it only spared unpaired items from errors.
That part is now left out where it gets too tall, and after six uses in a query (`Compilation.recheck`). With four loops or more, that plan pairs by the owner alone, as 0.4.0 did. `JoinsTest` has both cases.

**Third fix.** Leaving that part out broke the manual's promise that an equality guards the next. Such checks now stay, but in doubt (`Output.Doubt`). If only those fail, the query runs once more for each such join, with nothing but that join's exact checks (`Scrutiny`).
That frees the room, so four loops or more are joined by their equalities too. Only the last of the three plans that are tried still pairs by the owner. The plan for repeated children is also tried for the document in hand, where the one for any document doesn't fit.
If no plan fits, as for 16 joins in a chain with several values in their keys, the error is `QUERY_TOO_COMPLEX`, and not that of an unpaired item.

A join is known by its number, since workers count positions in a query differently. Making all the exact checks in windows of six was considered, but most joins fail on nothing.

**Tests.** `OpenRefusalsTest`, and `inner-join` in `loops.grammar`.
