# answers/09: a query was refused whenever a parameter's value spelt some key

**Found by** a model testing the answers.

**How it showed.** The optional filter `[empty($w) or tag = $w]` got `MISLEADING_PATH` for `$w = "user"`, and only for values that were keys in the document.

**Cause.** Parameters become literals while parsing, and a condition on literals alone is taken for a key that was quoted by mistake.

**Fix.** A literal that stands where the text has a `$` isn't the author's, and is left alone.

**Cost.** None.

**Test.** `ParametersTest.aValueThatSpellsAKeyIsNoSlip`.
