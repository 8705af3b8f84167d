# joins/02: a join swapped two loops

**Found** by a model testing joins.

**Seen:** `for $o …, $u …, $item in $o/items/_, $home in $u/homes/_ where $o/user = $u/id` listed its rows as if `$home` came before `$item`.

**Cause:** `JoinClauses` left the loop over the first side for the pairs, and still moved the later loop to the second side.

**Fix:** once a loop waits for the pairs, every later one does. If the only equality needs such a loop, its values make a key of several values, and the equality is tested again after the loops.

**Cost:** that last form lists its pairs, and has the limit of 4,096 values in a key. Where the waiting loop is a third side that alone links the first two, the query gets `NOT_LINEAR`. Both are lifted by writing the `where` before the loop that it doesn't need.

**Tests:** `joins.json.xq`, and `SpellingsAgainstSaxonTest`.

Sorting the tuples back by each loop's position was considered first. A loop after a look-up has no position, so that would have refused more. The random joins never had two loops between a join and its `where`.
