# doors2/01, 08 and 09: the check of names missed losses, and refused right jobs

**Found by** a tester of the fix of user2/01.

| It showed as | Cause | Fix |
|---|---|---|
| A misspelt key in `name() = ('id', 'stauts')`, in `!=`, or beside an `and` deleted a column | Only a predicate that was exactly `name() = 'literal'` counted | `NameFinder` follows names and literals as values, through lists and variables |
| A name of the wrong document passed in a declared function | Its arguments and result counted as nodes of any document | Each call is followed with its own arguments |
| A nest onto its source lost rows to a misspelt `--rows` | Nests were exempt, for the sake of `--parent` | `--rows` alone is checked |
| An upsert was refused when either table was empty | Every name had to occur, even `_` | A document without rows may lack any name |
| A clean-up was refused for a field that is absent today | The same | `OptionalNames` exempts the places where an absent name only means fewer targets |

**Not chosen.** Refusing an exempt name if a similar one occurs: `phone2` beside `phone1` would stop a right job, with nothing to settle it.

**Cost.** `delete nodes (//email, //snn)` again runs with only a hint. A name that isn't found costs one more query.

**Open.** A name that occurs only at another level passes. So does one of the wrong document in a recursion, beyond 8 nested calls, or after 1,000 calls.

**Tests.** The first tests of `ClusterWritesTest`, up to `aDocumentWithoutRowsMayLackAnyName`.
