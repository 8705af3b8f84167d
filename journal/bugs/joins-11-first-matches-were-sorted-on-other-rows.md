# joins/11: sorting or grouping each item's first match gave wrong rows

**Found** by a model fixing joins/06, whose random queries still got 500.

**Seen:** `for $u in (for $o in //order return (//user[id = $o/user])[1]) order by $u/age return …` was empty, with no error. Grouping the results of `$s[$i idiv 2]` counted the wrong nodes.

**Cause:** as in joins/06, the loop's body was translated on the matches' rows, and the tuples were listed on the rows that look them up. Here both are the document's rows, so no check saw the mix.

**Fix:** `PairedNodes.bind` stays on the rows that ask, in every kind of sequence. Each tuple also carries the route to the row on which its variables were bound, and `Flwors` refuses the query if that route has a join.

**Cost:** none.

**Tests:** `joins.json.xq`, `SpellingsAgainstSaxonTest` and `NestedJoinsTest`.

The first fix of joins/06 left out bodies of at most one item, to keep their positions. That mended the loud case and left this one.

The model that tested the fixes to joins reported it as answers9/14 and answers9/15.
