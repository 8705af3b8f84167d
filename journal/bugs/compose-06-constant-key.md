# compose/06: with a constant key, a dropped group still listed a path from the root

**Found by** a model testing composed queries against Saxon.

**Symptom.** `… group by $k := 1 where count($p) > 100 return $p[1]/(/f/thread)/string(@id)` listed every thread.

**Cause.** `Flattening.addMembers` took the wanted rows after a jump for the items, as in [groups/06](groups-06-where-after-group-by.md). Any key but
a constant can't be taken to those rows, and so was refused first.

**Fix.** Flattening uses `Context.reach` at every step.

**Cost.** None for other queries: `reach` differs from `enter` only after a jump from rows that are not constant.

**Tests.** `ExamplesTest`, in `composed.xml.xq`. On the last release three cases with `$k := 1` list rows.
