# races/04: a conditional append was judged by another version

**Found by** a model testing races.

**How it showed.** Of two appends with `If-Match: N`, the loser got 400 `BAD_TARGET` about version N+1, and not 409.

**Cause.** The target's query and the checks of format ran on the latest version. Only the commit looked at the condition.

**Fix.** `Appender` checks the condition first, when the append begins and when it finishes.

**Cost.** None.

**Test.** `RacingAppendsTest`.
