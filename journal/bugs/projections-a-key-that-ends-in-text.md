# A JSON key that ends in `text()` was taken for a string

**Found by** a tester: a join on `item/text()` missed that 10 equals 10.0, and groups came as 10, 100, 9.

**Cause.** The survey asked the key's nodes for `json-type`, which is empty for a text.

**Fix.** Unless the key ends in a step to elements, the survey asks the nearest element.

The first fix listed the steps that may give a text, and `k/text()/.` got past it. The rule now lists what is safe.

**Test.** `DirtyProjectionsTest.oddFormsAreServedRightlyOrNotAtAll`.

**Cost.** No question of the benchmark sets lost its projection.
