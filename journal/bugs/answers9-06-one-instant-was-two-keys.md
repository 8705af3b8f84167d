# answers9/06, answers9/07, queries10/03: one instant was two keys

**Found** by a model testing the fix of tables/01. A look-up by each distinct timestamp counted rows twice, and `=` was refused on summer and winter offsets.

**Cause.** Equalities went by the clock within one zone, and keys by spelling.

**Fix.** `InstantKeys` has one rule for both. Before grouping, a look-up gives the rows of each instant its least spelling, so the groups' own code is as it was. The least was chosen over the first since distinct values are gathered in no order.

The first version took a time without a zone for UTC in keys too, and `09:00-12:00` for a time with an offset. A model testing the queries showed both merging unlike values (queries10/03). They are now keys of their own, and `=` between nodes refuses them beside other timestamps.

**Cost.** A pass more for keys whose timestamps aren't all written alike, or whose census doesn't say. It wasn't timed. `=` between a column in UTC and one without a zone is refused.

**Tests.** `instants.jsonl.xq`, and five more questions in `strings.grammar`.
