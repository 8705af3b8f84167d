# answers4/02: a `where` took 94 tests, and an `else if` chain 47

**Found by** a model testing the answers.

**How it showed.** The manual states 100 tests in a condition, and brackets 48 deep. `where` with 100 tests got `QUERY_TOO_COMPLEX`, and a flat chain of 50 `else if`s `QUERY_TOO_DEEP`.
While fixing it, 100 predicates such as `[f1 + 1 > 0]` were seen to be accepted, and then refused for a document of plain fields.

**Cause.** The factors of a mask were one chain of `and`s, and the result's rows stood on two such chains. The parser counted each `else` as a bracket.
On plain fields no guard is tall, so the masks grow long, and finding a factor in one compared it in depth with each before it.

**Fix.** Factors are joined in runs of 16, in the same order. The parser reads a chain in a loop. A factor is first looked for by identity.
A `where` now takes about 190 plain tests, and a chain over 140 branches.

**Cost.** None seen. A mask of up to 16 factors has the operators that it had.

**Tests.** `LongConditionsTest.aWhereHasAHundredTests` and `anElseIfIsNoBracket`. `LongSeriesTest` compares random series of up to the stated lengths with the evaluator, and fails on any refusal.
