# A step that sorts or reverses nodes lost its `/`

**Found by** a tester: `let $t := $r/sort(tags/_)` before a `group by` gave another order on a projection.

**Cause.** `./E` was respelled as `E` unless it used the position. But `/` also puts nodes back in document order.

**Fix.** It is dropped only before what `Forms` knows to give values, or nodes in that order. The rest keeps its `./`, and is still served.

**Test.** `DirtyProjectionsTest.oddFormsAreServedRightlyOrNotAtAll`.

**Cost.** No question of the benchmark sets lost its projection.
