# joins/04: a correlation took a node once for each of its pairs

**Found** by a model testing joins.

**Seen:** after a join and `group by`, `corr($u/age, $u/pay)` was −0.64, where that of the users is 0.5.

**Cause:** the shared start, `$u`, was joined to the rest by `!`, which keeps repeats. A start of several steps is a path, and dropped them.

**Fix:** `Correlations` makes a path of a start of one step. The evaluator takes the distinct nodes of the start itself.

**Cost:** such a correlation pays for finding the nodes that pairs share, as `avg($u/age)` does.

**Tests:** `joins.json.xq`, and `SpellingsAgainstSaxonTest`.
