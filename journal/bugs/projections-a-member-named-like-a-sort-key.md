# A member named `a`, `b`, `0` or `1` barred some projections

**Found by** a review of the design: no projection of a join or of words could be built on such a document.

**Cause.** A build's listing sorts by those literals, and the check for misspelt keys refused them as it would a user's.

**Fix.** They are written as `concat((), 'a')`. Builds still pass through the checks that are meant for people: building them as plans is the cure for the kind, and was not done.

**Test.** `DirtyProjectionsTest.oddFormsAreServedRightlyOrNotAtAll`, last rows.

**Cost.** None.
