# k/58: sorting a node's or a group's distinct timestamps was refused

**Found by** a model that read the random tests for excuses.

**How it showed.** `string-join(sort(distinct-values(xs/_)), ' ')` got `MISLEADING_STRING` if two timestamps of one minute differed in their decimals, as `…:00Z` and `…:00.5Z` do. The manual says that they sort by their clocks, and the judge of the random tests excused the refusal.

**Cause.** A row's own distinct values come in the order of their text, and the sort took that order as it was.

**Fix.** Where the census shows mixed layouts, a node's set is listed in the order of its clocks, and a group's values are sorted again by them. The excuse is gone.

A long run of the random queries found two more faults. A descending sort turned ties round, and a group's sort was refused for the zone of a spelling that is never shown. `instants.jsonl.xq` has both.

**Cost.** None for timestamps that are written alike. Others no longer take the two sets that looked for the fault. Not timed.

**Tests.** `clocks.jsonl.xq`, and three more forms in `strings.grammar`, which has a tenth more cases for them.
