# language10/01: a `let` or a sort failed though nothing used it

**Found by** a model testing the language.

**How it showed.** `let $r := 6 div $n return let $m := $n where $m != 0 return $r` divided by zero. So did a sort that was counted through a variable, or by `sum(…, 0)`.

**Cause.** `Lazier` moved a `let` only into the one operand that used it, and dropped a sort only directly under a call. The evaluator retried with that same rewrite, so it agreed.

**Fix.** A `let` now goes behind the conditions before each of its uses, as a copy if there are several, and into inner FLWOR expressions. Each gets a name of its own, so no rebinding stops it. A `let` of a sort is bound twice, with and without the sort (`UnseenSorts`).
The evaluator shares none of that: it computes a variable when it is read, and is told whether a sequence's order is seen (`Mentions`).

**Second fix.** The first left a `let` that a loop, a path or a predicate mentions, as in `$n[. != 0 and $r > 2]`, and narrowed the manual instead. Moving it in would compute it for each item, and with another context item.
It now stays where it is, and waits for a condition that is made from the loop: whether some item comes to a use of it (`LetGuards`). The evaluator simply reads it later than it did.
A weighted mean had to look through that condition, or the second run would have given another answer. A `group by` still gathers every `let` that is used after it.

**Cost.** Only a query that has failed is rewritten. One with a `let` in a loop now takes that second run to fail too. If the conditions or the copies put it past the limits, it is rewritten without them.

**Tests.** `UnneededErrorsTest`, and `guarded` and `of-sorted` in `loops.grammar`. More cases of those showed that the evaluator lacked `exactly-one`.
