# versions/01: distinct codes were sorted as text

**Found by** a model that set out to lift a listed refusal, and got a wrong answer instead.

**How it showed.** In each group, `sort(distinct-values($r/version))` gave `3.1 3.10 3.9`, and a column of fees with one `waived` gave `100 20 9`. The same held for a node's own distinct values.

**Cause.** Distinct values come in the order of their text, and a sort by the values themselves took that order as it was. Only timestamps were excepted.

**Fix.** Codes are excepted too. A node's set keeps each value with its sort key, and a group's values are sorted again. Timestamps now go the same way.

**Cost.** Such a sort makes a key for each value. Not timed.

**Tests.** `CodeColumnsTest.distinctCodesSortLikeTheirCells`, and four rows of `releasesAreOrderedByTheirParts`.
