# answers2/07: a table of 19 plain fields was refused (partly open)

**Found by** a model testing the answers.

**How it showed.** `for $r in /json/_ return [$r/f0, … $r/f18]` got `QUERY_TOO_COMPLEX`. So did 14 sort keys, 16 tests joined by `and`, and five comparisons of two fields.

**Cause.** A query is accepted by its plan for a document of which nothing is known. There a child's value has the cases and checks of every JSON type, about 110 operators, and the limit was 2,000.

**Fix.** The limits are 20,000 operators and 96 passes. Applying the old ones to the real document's plan would have made acceptance depend on the document.
Now about 120 such columns, 60 sort keys, 18 tests and 8 comparisons are accepted, and the manual gives such figures.

**Cost.** A wide query takes up to a second or two to plan, once. A plan may be ten times as large, within the same limit on memory.

**Still open.** Long conditions stop at the limit on a chain of operators, 300, which bounds the stack: each test guards the next, so their plans stand on one another. Raising that wasn't tried.

**Test.** `StatedLimitsTest.wideTablesAndLongConditions`.
