# versions/01: distinct codes were sorted as text

**Found by** a model that set out to lift a listed refusal, and got a wrong answer instead.

**How it showed.** In each group, `sort(distinct-values($r/version))` gave `3.1 3.10 3.9`, and a column of fees with one `waived` gave `100 20 9`. The same held for a node's own distinct values.

**Cause.** Distinct values come in the order of their text, and a sort by the values themselves took that order as it was. Only timestamps were excepted.

**Fix.** Codes are excepted too. A node's set keeps each value with its sort key, and a group's values are sorted again. Timestamps now go the same way.

A model testing the queries then found that without a `sort` they still came as text, where 0.4.0 had numbers in order (queries12/01). Each place that lists or joins them now orders them by the same key.

**Cost.** Such a sort makes a key for each value. Not timed.

**Tests.** `CodeColumnsTest.distinctCodesSortLikeTheirCells`, and four rows of `releasesAreOrderedByTheirParts`.
