# Words that make no key lost their group

**Found by** a tester: `group by $y := format-date($w, '[Y]')` over the words of `a,,b` lost the group of the empty key.

**Cause.** Every function that makes strings was taken to give one for each word. `format-date` and `xs:string` may give none, and the build then copied no row.

**Fix.** A key is made from a word only by a function that is declared to give exactly one item.

**Test.** `DirtyProjectionsTest.oddFormsAreServedRightlyOrNotAtAll`. `eachFunctionGivesAsManyItemsAsItDeclares` checks the declarations.

**Cost.** Groups of words by `xs:string` or `format-date` read the source. No question of the benchmark sets lost its projection.
