# queries2/01: a group's one distinct value could no longer be measured or searched

**Found by** a model trying to break the fix for answers/08, which caused it.

**How it showed.** `string-length(distinct-values($p/@name))` in a group was `UNSUPPORTED`. The release answered it.

**Cause.** `Library.addMeasure` took the function to the members of any group's sequence, and a group can't go through its distinct values.

**Fix.** Distinct values and words, which were made from whole strings anyway, take the plain way.

**Cost.** None.

**Test.** `composed.xml.xq` in `ExamplesTest`.
