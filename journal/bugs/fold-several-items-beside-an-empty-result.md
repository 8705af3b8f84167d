# A fold raised `MORE_THAN_ONE` beside an empty result

**Found by** `AppendTest`'s random queries, at seed 196. It has nothing to do with appends, and a5670f57 fails on it too.

**How it showed.** `local:f($c) + $c/v` failed where `$c` had two `v` and the call gave nothing. Outside a fold such a sum is empty.

**Cause.** A fold read each operand that doesn't recurse by itself, and required at most one item of it.

**Fix.** The check now holds only where the other operand is present, which is known by the time that errors are looked for.

**The mirror case (k/17),** where the operand that recurses has several items and the other has none, was fixed later. Each operand now hands its checks to the sum, which makes them once both are known (`Terms.operands`). `OpenRefusalsTest` shows it.

**Test.** `FoldErrorsTest.severalItemsBesideAnEmptyResultAreNoError`, which failed before the fix.
