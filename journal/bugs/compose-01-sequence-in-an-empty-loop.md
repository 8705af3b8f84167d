# compose/01: a distinct or sorted sequence survived a loop with no turns

**Found by** a model testing composed queries against Saxon.

**Symptom.** `distinct-values(for $t in //thread[@lang = 'fr'] return $d)` gave all of `$d`, though no thread matched.

**Cause.** `DistinctValues.distinctRows` narrowed its rows by hand for a path, and not for a table. It is the mistake of
[groups/06](groups-06-where-after-group-by.md).

**Fix.** Both cases call `Context.reach`.

**Cost.** A pass that learns whether the loop has a turn.

**Tests.** `ExamplesTest`, in `composed.xml.xq`. On the last release five of the six cases about it fail.
