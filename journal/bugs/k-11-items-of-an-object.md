# k/11: `line/_/qty` left out the lines that were objects

**Found** by a model that listed what the journal had left open. Where `line` was one object or an array of them, the sum took only the arrays.

**Cause.** The rule on arrays had only its other half, for `line/qty`. That one looked four arrays deep, and no farther.

**Fix.** `ArrayUses` notes the `_` step that a named step starts from, and it fails on an object that has that name, unless `line/qty` stands beside it. Below the fourth array, the name now counts at any depth.

**Cost.** That last test may take a pass, on deep documents that have arrays in arrays.

**Tests.** `lines.jsonl` in `values.tsv`, and `ArrayChecksTest`. The reference evaluator has the rule, so the random queries try it.
