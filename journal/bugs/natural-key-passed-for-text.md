# A natural key passed for text

**Found by** a model that tried to break the new fixes.

**How it showed.** `let $k := natural-key($r/version) where $k >= '3.10'` counted 0 of 2, and `max(natural-key(version))` printed 13.211 for 3.11.

**Cause.** A key is a string in which each run of digits follows its length. The only check looked at the two sides of a comparison as they were written, so a variable, a list or a function hid the key.

**Fix.** A key is a static type. `Flow` finds each expression that may give one, and `NaturalKeyUses` allows it only in sorts, groups, counts and comparisons with other keys. Both run in the parser, before the document is known.

| Option | Verdict |
|---|---|
| A type of atom in the engine | Each sort, group, join, exchange and writer would have to carry it, and the evaluator too |
| A key that also holds its text, to print as that | `3.09` and `3.9` are one key, and a comparison with plain text would still be wrong |
| A static type | Chosen. It costs nothing at run time. All calls of a function count together, so one that is given keys and texts in turn is refused |

**Test.** `VersionNumbersTest`, where 18 cases failed before.
