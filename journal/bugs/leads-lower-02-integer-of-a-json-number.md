# leads-lower/02: `xs:integer` of the JSON number 2.5 was `NOT_A_NUMBER`

**Found by** a model testing the answers.

**Cause.** A text with a fraction can't be cast to an integer, and every node's value counted as a text, though a JSON value keeps its type. The reference evaluator had the same rule.

**Fix.** A JSON number loses its fraction, as `xs:integer(2.5)` does. It costs nothing.

**Test.** `LongLiteralsTest.aJsonNumberLosesItsFraction`.
