# The copy of a JSON item has another name

**Found by** a tester: `$r//_[. = 'x']/descendant-or-self::_` counted 0 on a projection.

**Cause.** An item is stored as a member named `item`, and `descendant-or-self` tests the copy's own name.

**Fix.** On a copy that axis is covered only without a name.

**Test.** `DirtyProjectionsTest.oddFormsAreServedRightlyOrNotAtAll`.

**Cost.** No question of the benchmark sets lost its projection.
