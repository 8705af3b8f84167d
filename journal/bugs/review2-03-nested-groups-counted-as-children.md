# review2/03: `analyze-string` took nested groups for a match's children

**Found** by a model reviewing the design.

**Seen:** `sum(analyze-string(t, '((\d+)[.](\d+))')/*:match/*:group)` gave 36.75 for 1.5 and 2.25.

**Cause:** the parser made one call of `/*:group` and `//*:group`, and the evaluator evaluated that call.

**Fix:** the planner makes the call, and tells the child step apart. Two leads went with it: matches as a condition test existence, and `position()` after them counts on across texts. The evaluator builds the tree and steps through it.

**Cost:** none.

**Tests:** `deadlines.jsonl.xq`, and `loops.grammar`.
