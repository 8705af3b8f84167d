# joins/01: an average over a join took nulls for zeros

**Found** by a model testing joins.

**Seen:** `avg(for $o …, $u … where … return $o/price)` gave 7.5 for 10, null, 20 and null.

**Cause:** `JoinTotals` divided the total of `sum(result)` by that of `count(result)`. A null is a node, so the count has it and the sum skips it.

**Fix:** the divisor counts the items that the sum adds up, through the function that the plain `avg` uses.

**Cost:** none expected: the numbers were already converted.

**Tests:** `joins.json.xq`, and `SpellingsAgainstSaxonTest`.

The random joins had nulls, but wrote every one-sided amount as `$b/v + 0`, which is empty for a null.
