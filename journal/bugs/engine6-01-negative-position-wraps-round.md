# engine6/01: a constant position below −2³¹ selected nodes

**Found by** a model trying to break the fix that takes sums as positions.

**How it showed.** `count(//b/ancestor::*[position() <= 2 - 4294967296])` gave 2 for 0. So did a constant variable. The release refuses both.

**Cause.** `PositionRange.constant` checked only the upper bound before it took the low 32 bits. A literal in the text is never negative, but two later fixes made negative ones from variables and differences.

**Fix.** It checks the sign. A negative bound now counts as position 0, so it is answered rather than refused. The engine's other uses of `intValue` were read, and are bounded.

**Cost.** None.

**Test.** `ComputedPositionsTest.aHugeNegativeNumberSelectsNothing`.
