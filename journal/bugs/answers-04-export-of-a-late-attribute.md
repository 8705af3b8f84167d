# answers/04: an export that selected a late attribute was cut short, as if by an outage

**Found by** a model testing answers against Saxon and Python.

**Symptom.** `--path '//r | //z/@k'` wrote 393,216 elements and then exited 75.

**Cause.** Kinds were checked batch by batch, and only the first batch before the reply began.

**Fix.** If there is a second batch, a query for the first items that are no elements runs before the export begins.

**Cost.** One more query, for large exports only.

**Tests.** `SubtreesTest.aLateAttributeIsRefusedBeforeAnyElementIsGiven`.
