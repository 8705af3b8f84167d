# functions/02: matches in a variable acted as values in a condition

**Found** by a model testing queries.

**Seen.** `let $m := analyze-string(…)/*:match where $m` raised `MORE_THAN_ONE` for two matches, and an empty group counted as false.

**Cause.** Matches are values here, and only a condition that ended in the call itself tested their existence. Variables, `head`, `if`, sequences and declared functions all hid it.

**Fix.** `UsesOfMatches` follows them through all of those, and writes `exists` around each condition that has some. A function is copied for each set of parameters that get matches, up to 256 copies.

**Second fix.** A sequence that mixed matches with other values, or with nodes in a variable, still acted as values, since only its items tell which is which. A match now carries a mark (`Origins`) that conditions heed and atomizing drops.

**Cost.** One more walk over a query that has `analyze-string`.

**Tests.** `loops.xml.xq` and `loops.grammar`.
