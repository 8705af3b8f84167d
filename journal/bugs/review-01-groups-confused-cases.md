# review/01: `replace` with `$1` took `A` for `[Aa]`

**Found by** a model reviewing the other finds. `replace('ay A1 a1', '(A\d|[Aa]y)', '<$1>')` left `ay` alone, but not without the `$1`.

**Cause.** A replacement that named a group ran in RE2/J, and all else in our automaton. RE2/J seems to merge the starts of the two alternatives
without regard to its folding flag. We didn't confirm that, since the fix removes it.

**Fix.** One matcher, `Tracer`, finds matches with or without their groups. It has its own stack, which also ends the `StackOverflowError` of
`replace(., '((a*){90}){70}b', '$1')` (the first case of stress/06).

**Tests.** `PatternsTest.answers`. `RegexesTest` compares every group of random patterns.
