# last/01: a negative constant position was refused

**Found by** a model testing the latest fixes.

**How it showed.** `ancestor::p[position() > -1]` was refused with `NOT_LINEAR`, and so was a negative external parameter there. `> 0`, and a variable that holds −1, were answered. The manual accepts constants and ranges.

**Cause.** A minus sign is an operation on a literal, and so is a negative parameter. Where a path takes only constant positions, variables, sums and differences were folded into literals, but negations weren't. A range such as `$n - 3 to $n + 3` was also refused if an end was negative.

**Fix.** `Predicates.withNumbers` folds a negation, and a range's negative whole end counts as 0. Both apply only to a predicate that was refused as written.

**Left.** `position() != -1` is still refused on those paths.

**Cost.** None.

**Test.** `ComputedPositionsTest.onAnAxisThatTakesNoOther`.
