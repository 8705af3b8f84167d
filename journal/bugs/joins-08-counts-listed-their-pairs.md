# joins/08: some counts of a join listed its pairs

**Found by** a model testing joins.

**How it showed.** On 50,000 records with one key, a count got `TOO_MANY_PAIRS` if the equality stood in a predicate, one key was quoted, or the key was `ks/_[1]`. So did a sum with a `let` before its `return`, or with nested FLWORs.

**Causes and fixes.**

- Totals knew one spelling. `FlatLoops` now brings the others to it, and `JoinTotals` puts a `let`'s value in its place.
- `"1"` equals `1.0` as a number and `"1"` as a string, so no one key serves. A pair meets in only one such case, so the query runs again with a look-up for each, and adds them up (`CaseLookups`).
- Any step to an array's items counted as several values, even with a position.
- One NaN made a sum list its pairs. It now counts the pairs that have one.

**Cost.** Past 16 cases, which takes three equalities of mixed types, pairs are still listed.

**Tests.** `OpenRefusalsTest`, and new forms in `joins.grammar`.
