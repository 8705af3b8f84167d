# answers2/06: an `if` on a node didn't guard a `string-join` from the root

**Found by** a model testing the answers.

**How it showed.** With 100,001 `r`, `for $d in /d return if (count($d/r) <= 1000) then string-join(//r/@id) else 'too many'` got `TOO_MANY_ITEMS`. Numbering a sorted sequence did the same.

**Cause.** A document-wide sequence doesn't wait to learn whether any row asks for it, and a listing fails as it is read, where other limits are checks on the live rows.

**Fix.** These two listings take their rows only if some row asks (`Context.ifAsked`).

**Cost.** Up to one more pass where such a join or numbering stands in a predicate or a loop. A range of a sorted sequence, such as a top ten, doesn't pay that, and so
can still raise `RESULT_TOO_LARGE` from a branch that isn't taken, if its keys have over 4 million characters.

**Test.** `StatedLimitsTest.aBranchThatIsNotTakenPassesNoLimit`.
