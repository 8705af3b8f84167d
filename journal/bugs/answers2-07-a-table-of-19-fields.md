# answers2/07: a table of 19 plain fields was refused

**Found by** a model testing the answers.

**How it showed.** `for $r in /json/_ return [$r/f0, … $r/f18]` got `QUERY_TOO_COMPLEX`. So did 14 sort keys, 16 tests joined by `and`, and five comparisons of two fields.

**Cause.** A query is accepted by its plan for a document of which nothing is known. There a child's value has the cases and checks of every JSON type, about 110 operators, and the limit was 2,000.

**Fix.** The limits are 20,000 operators and 96 passes. Applying the old ones to the real document's plan would have made acceptance depend on the document.
Now about 120 such columns, 60 sort keys, 18 tests and 8 comparisons are accepted, and the manual gives such figures.

**Cost.** A wide query takes up to a second or two to plan, once. A plan may be ten times as large, within the same limit on memory.

**Second fix.** Long conditions still stopped at the limit on a chain of operators: each test was computed only on the rows that the one before it kept, so their plans stood on one another.
Now a guard that is over 100 operators tall still says where a later test can *fail*, but no longer where it is *computed* (`Context.guardedBy`). The same holds for `or`, `else if`, several
`where`s and several predicates. Dropping any tall factor of the wanted rows would have been shorter, but wrong: some say that the rows don't nest.

Thirty comparisons took 7 to 15 s to be refused, since each new mask searched the plans of all earlier tests for costly operators. Tall masks now keep the order in which they were written.

Planning is then linear, at 660 operators and 180,000 steps for a `!=` between two members. For 50 of them the limits became 40,000 operators and 12 million steps.

**Its cost.** The later tests of a long condition are computed for rows that an earlier one has dropped, and those rows count toward the limit on overlapping values.
The largest plan takes about 3 s to make, and more than a heap of 64 MB. Where each of 100 members has every JSON type, it gets `QUERY_OUT_OF_MEMORY` with 256 MB.

**Tests.** `StatedLimitsTest.wideTablesAndLongConditions`, `LongConditionsTest`, and the rule `long-series` in `composed.grammar`. The random queries were also run with every guard taken as tall.
