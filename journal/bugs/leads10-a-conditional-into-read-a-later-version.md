# leads: `--into` with `If-Match: 1` stored the rows of version 2

**Found by** a model reading the code. Version 2 came after the beginning, and was removed before the commit.

**Cause.** The condition was checked at those two moments only.

**Fix.** Work that would read a later version of its target gets `VERSION_MISMATCH` at once.

**Cost.** None.

**Test.** `LateDeletionsTest.aConditionalRewriteIsNotMadeFromALaterVersionThatIsThenRemoved`.
