# joins/10: a distinct count over pairs got 500 once a key was repeated

**Found** by a model testing joins.

**Seen:** `count(distinct-values(for $p in … where $p/tag = $u/@likes return …))` failed as soon as one post had two tags.

**Cause:** the repeat starts the plan that gathers by key. There `OwnGroups.distinct` picked each value's first row by its place in the document, which a pair lacks.

**Fix:** `Ordinal.isFirst` picks it on any rows, and serves groups' members too.

**Cost:** none.

**Tests:** `joins.json.xq`, and `SpellingsAgainstSaxonTest`.
