# answers/08: a long value couldn't be searched or measured once it had been chosen

**Found by** a model testing the answers.

**How it showed.** With one `body` of 300,000 characters, `contains((body, title)[1], 'END')` and `string-length(if (body) then body else title)` got `STRING_TOO_LONG`.
So did a value that was picked by a sort, or from a group. The manual says that a value of any length can be searched and measured.

**Cause.** `Singles.anyOne` keeps a value `Remote`, so that a function goes to it, only for a plain path. For a choice, a sorted sequence and a group it brought the whole text to the row first.

**Fix.** `Singles.argument` chains the alternatives of a choice, and a node that a sort picked, as `Remote`s. Only functions get such a chain: the rest of the compiler
reads a `Remote`'s JSON types from its first link. A group has no route to its members, so `contains`, `starts-with`, `ends-with`, `matches` and `string-length` go to the members and bring back their result (`Library.addMeasure`).

**Cost.** A function is planned once for each alternative.

**Second fix.** `Sequences.choose` chains up to eight strings of nodes as `Remote`s, each as the `otherwise` of the one before, so that an `if` is still known to have a value.
In a group, a measure of `lower-case`, `upper-case` or `string` goes to the members together with that function (`Library.measureAfter`).

**Third fix.** That left a long string that a sort or a position had chosen after `string()`, and some uses in a group. Those need the value whole, and [a whole value may now have 16 million characters](../limits-of-ordinary-data.md).

**Tests.** `ChosenValuesTest`, and the rule `chosen` in `composed.grammar`.
