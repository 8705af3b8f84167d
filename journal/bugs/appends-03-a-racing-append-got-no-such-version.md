# appends/03: with `keep`, a racing append got `NO_SUCH_VERSION`

**Found by** a model testing appends.

**How it showed.** An append through a coordinator that paused for a moment failed for good, about a version that it never named.

**Cause.** An append starts over if its base is replaced. But the look-up of the base's placement was outside that loop, and the check at the start had no loop.

**Fix.** All work on a base goes through `Appender.onLatest`. Holding the base would only have delayed its freeing, since a replaced base is of no use.

**Cost.** None.

**Test.** `RacingAppendsTest` commits a rival just after each look-up.
