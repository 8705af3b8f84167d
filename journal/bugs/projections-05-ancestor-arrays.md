# projections/05: a filter on an ancestor missed `MISLEADING_PATH`

**Found by** a model testing projections.

**Cause.** For `[line/_[qty > 5]]` only `line/_` was carried, so the copy lacked the `line`s that are objects, which the check needs.

**Fix.** A path through array items is carried whole or not at all.

**Test.** `PlansTest.othersWantNone`.
