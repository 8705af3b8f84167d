# joins/02: a join swapped two loops

**Found** by a model testing joins.

**Seen:** `for $o …, $u …, $item in $o/items/_, $home in $u/homes/_ where $o/user = $u/id` listed its rows as if `$home` came before `$item`.

**Cause:** `JoinClauses` left the loop over the first side for the pairs, and still moved the later loop to the second side.

**Fix:** once a loop waits for the pairs, every later one does. If an equality needs such a loop, the loops go to their sides, and `LoopOrder` sorts the tuples back by their nodes' places.

**Cost:** that last form sorts its rows.

**Tests:** `InnerLoopsTest.loopsThatAlternateBetweenTheSidesOfAJoinListOnlyItsPairs`, `joins.json.xq`, and `SpellingsAgainstSaxonTest`.

The first fix made the later loop's values a key of several values, and tested the equality again after the loops. A model testing it found that quadratic where both sides have such a loop (answers9/10), and that it refused a third side after a waiting loop, which had been right under `count` (answers9/11). The random joins never had two loops between a join and its `where`.
