# The default of `sum` came in a projection's order

**Found by** the test that each function gives as many items as it declares. `sum` was declared to give one at most, and gave two.

**Cause.** `sum((), values)` gives its second argument as it is. The rewrite took all of an aggregate's arguments in any order, so 0.6.0 shows such values in the order of the keys.

**Fix.** Only the first may be in any order. The others must be values in the source's order.

**Test.** `DirtyProjectionsTest.oddFormsAreServedRightlyOrNotAtAll`.

**Cost.** No question of the benchmark sets lost its projection.
