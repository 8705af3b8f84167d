# answers/08: a long value couldn't be searched or measured once it had been chosen (partly open)

**Found by** a model testing the answers.

**How it showed.** With one `body` of 300,000 characters, `contains((body, title)[1], 'END')` and `string-length(if (body) then body else title)` got `STRING_TOO_LONG`.
So did a value that was picked by a sort, or from a group. The manual says that a value of any length can be searched and measured.

**Cause.** `Singles.anyOne` keeps a value `Remote`, so that a function goes to it, only for a plain path. For a choice, a sorted sequence and a group it brought the whole text to the row first.

**Fix.** `Singles.argument` chains the alternatives of a choice, and a node that a sort picked, as `Remote`s. Only functions get such a chain: the rest of the compiler
reads a `Remote`'s JSON types from its first link. A group has no route to its members, so `contains`, `starts-with`, `ends-with`, `matches` and `string-length` go to the members and bring back their result (`Library.addMeasure`).

**Cost.** A function is planned once for each alternative.

**Still open.** A long *string* that is chosen, and not a node: `string-length(if (body) then string(body) else 'x')`. And in a group, a search in `lower-case($p/body)`, and `eq`.
Chaining in `Sequences.choose` would lose the knowledge that an `if` always has a value, on which many plans rest; it wasn't tried. `$p/contains(lower-case(body), 'x')` and `=` work.

**Tests.** `ChosenValuesTest`, and the rule `of-choice` in `composed.grammar`. `OpenBugsTest` has an open case.
