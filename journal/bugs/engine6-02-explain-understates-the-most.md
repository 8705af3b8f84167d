# engine6/02: `explain` showed fewer passes than a document took

**Found by** a model trying to break [the fix of engine4/01](lower-01-late-test-guards-no-whole-value.md), which caused it.

**How it showed.** For 20 tests like `.//f0 > 0` it gave 22 passes as the most, and a deep document took 40.

**Cause.** The exact plan for "any document" was past the limits, so a looser and shorter one was shown. For a real document the exact one fitted.

**Fix.** When it has to show a looser plan, it first gives the true bound, which is the limit of 96 passes. No tighter one is known without the document.

**Cost.** None. The plans are unchanged: the exact one is taken whenever it fits, so a search for 30 words has 61 passes, as in the release, where 889d63f6 had 25.

**Test.** `ExplainedMostTest`.
