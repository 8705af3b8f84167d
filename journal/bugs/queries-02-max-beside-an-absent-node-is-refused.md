# queries/02: `max` of a string beside an absent node was refused as an operand

**Found by** a model trying to break the fix for compose/08, which caused it.

**How it showed.** `count(//r[max((@alias, string(@a))) = 'ann'])` was a `TYPE_ERROR` on a document with no `@alias`, and `concat` of that maximum was `UNSUPPORTED`. The earlier release answered both.

**Cause.** `SequenceFunctions.extreme` gives "a number or a string", one for each type of item, and operands refused that before the run.

**Fix.** What took a string now takes a number or a string. String functions print the number, `number()` and the casts take each as it is, a sort key puts numbers first as JSON does,
and a comparison fails only on the rows where a number really meets a string. Passing the maximum off as a JSON value would have been shorter, but would have compared
a number's spelling with a string, where the answer is an error.

**Cost.** `name() = (1, 'a')` is now a `TYPE_ERROR` when it runs, and not before. Arithmetic on such a value, and its `distinct-values`, are still refused, as departures.md says; the release took the latter.

**Tests.** `composed.xml.xq` in `ExamplesTest`, and the rule `either-extreme` in `composed.grammar`.
