# review2/04: a new element could hold characters that XML lacks

**Found** by a model reviewing the design.

**Seen:** `<line>{data(t)}</line>` on a log line with a colour code gave text that no parser reads.

**Cause:** only character references in the query were checked.

**Fix:** content and attributes fail with `TYPE_ERROR` at the node, by the same test. Replacing the character would have changed data in silence. The parser now leaves a constructor whole, the planner makes it a string, and the evaluator writes its own.

**Cost:** each text in a new element is read once more.

**Tests:** `deadlines.jsonl.xq`.
