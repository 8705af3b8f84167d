# answers3/01: a set of values in a wide window ran out of memory

**Found by** a model testing answers. `=` in a window of 10,000 ancestors, or a distinct count in one of 4,000, got `QUERY_OUT_OF_MEMORY` on a chain of 2 MB.

**Cause.** Each row's window was merged into a set of its own, and all were kept until the tile was done.

**Fix.** One counting set slides from row to row, on ancestors and in any window of over 64 positions: see [known/1](known-01-deep-shapes.md#windows). It knows the exact size, so the limits are as before.

**Cost.** Off the ancestors, a window that jumps costs its width for that row. **Still as before:** targets with over 8 values each, and a window whose set is carried further along a path. Both were fixed with [answers4/03](windows-01-a-set-for-each-row.md).

**Tests.** `ChainWorkTest.soAreThoseOfAWindowWithMoreTargetsThanASetHasValues`, and `SlidingWindowsTest` against the evaluator.
