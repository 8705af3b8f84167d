# queries/02: `max` of a string beside an absent node is refused as an operand (open)

**Found by** a model trying to break the fix for compose/08, which caused it.

**How it shows.** `count(//r[max((@alias, string(@a))) = 'ann'])` is a `TYPE_ERROR` on a document with no `@alias`, and `concat` of that maximum is `UNSUPPORTED`. The earlier release answered both.

**Cause.** `SequenceFunctions.extreme` now gives "a number or a string", one for each type of item, and operands refuse that before the run. The fix stays, since the bug that it ended was a wrong answer.

**Not attempted yet.** **Test.** `OpenBugsTest.theMaximumOfAStringAndAnAbsentNodeIsAString`, expected to fail.
