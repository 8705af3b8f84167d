# engine4/01: from about the eighth test on, a condition no longer guarded a whole string value

**Found by** a model testing the engine.

**How it showed.** On a thread 6,000 deep whose fields had markup in one place, `count(//p[x0 = 0 and … x6 = 6 and k = 5999 and count(tokenize(.)) > 0])` got `STRING_TOO_LONG`.
One short node passes the guards, and the last release answered 1.

**Cause.** The second fix of answers2/07 left every guard over 100 operators tall out of the rows that are computed. The nodes that it drops then counted toward the limit on overlap.

**Fix.** A document's plan is the first of three that is within the limits (`Guarding`), and the recipe tells workers which:

1. Everything waits for every guard, as in the last release.
2. Searching, measuring and reading as a number, which are linear on any rows, wait for no tall guard. Plain tests then no longer stand on one another, and whole values and sets wait for all of them.
3. Nothing waits for a tall guard. Plain tests stay short here too, so in a series of `and`, `where` or predicates they still guard. Acceptance goes by this plan, as before.

A higher threshold for whole values alone was considered. It would have left out some guards that the release heeds, or refused 50 comparisons.

**Cost.** A long condition may be planned three times for a document; an attempt stops at the first guard that no plan has room for. With 100 tests of fields that have markup, planning and running
on a small document took about 0.4 s, where it took 0.3 s. The engine's version is 14.

**Second fix.** If so many tests need *whole* values of elements with children, as `a = b` does, that they can't all wait for one another, the later ones guarded errors but not the limit on overlap.
Such a query now [runs again](../limits-of-ordinary-data.md), and there the values of the context item and of variables wait for every guard, if they overlap too much without (`Context.essential`).
Fields still don't, which keeps the plan low.

**Third fix.** A child with the name of the nodes in hand, as a reply has, now waits too.

**Fourth fix.** After thirty such tests, a child of another name that nests deeply still failed, and the census doesn't say which names nest. But the failed check does: the query runs again, and the tests that failed wait for every guard (`Scrutiny`). That costs a run, only where there was an error. `OpenRefusalsTest` has both cases.

**Tests.** `LongConditionsTest.aLateTestGuardsAWholeValue`, and the random `LongSeriesTest`.
