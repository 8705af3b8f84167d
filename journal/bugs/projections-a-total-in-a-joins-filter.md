# A total in a join's filter was an internal error

**Found by** a tester: `count(/json/_[author = /json/_[score > avg(/json/_/score)]/author])` gave a final 500 once a projection had the key, and so did `explain` without one.

**Cause.** The other side's filters guard every path to the groups. The total inside the filter took such a path, which had the filter again, until the stack overflowed.

**Fix.** Guards are rewritten first, while the path to the groups has none. The query is served.

**Test.** `DirtyProjectionsTest.oddFormsAreServedRightlyOrNotAtAll`, first row.

**Cost.** None.
