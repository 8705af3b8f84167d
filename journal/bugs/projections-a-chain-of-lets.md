# A chain of `let`s hung a coordinator

**Found by** a tester: 30 `let`s that each use the last twice got no answer on a document with any projection, couldn't be cancelled, and filled the heap.

**Cause.** Each `let` was put in the place of its uses, which made 2³⁰ nodes, even without a `group by`.

**Fix.** Matching may visit 1,000 nodes for each that the query has, and ends when the query is stopped. Then the source is read. [The rules for projections](../declared-safe-for-projections.md) has the options.

**Test.** `DirtyProjectionsTest.matchingGivesUpWhatTakesMoreThanLinearTime`, `matchingEndsWhenTheQueryIsStopped`.

**Cost.** Each visit of a syntax tree looks up a scoped value. That was not timed.
