# answers/07: counts of distinct values, and `=`, stopped at 4,096 values where the manual has no limit

**Found by** a model testing answers against Saxon and Python.

**Symptom.** `count(distinct-values($p/tokenize(@t)))` for each author, and `$p/@k = $p/@c`, gave `TOO_MANY_ITEMS`.

**Cause.** Only one path with one value on each node could be grouped by its owner. Words, lists, reordered sequences, dates and a group's `=` had
only the bounded sets.

**Fix.** `KeyedValues` puts any of those on rows that have one owner, and groups them with the owner's keys. Of several paths, each counts the values
that no earlier one has. It serves only in the second plan, which runs once a set has overflowed, so no query that worked has another plan.

**Cost.** Such a query runs twice, and takes a grouping for each path.

**Tests.** `LargeSetsTest.wordsListsAndDatesThatHaveOneOwnerHaveNoLimit`, and `own-values` in `composed.grammar`, which is judged under both plans.
