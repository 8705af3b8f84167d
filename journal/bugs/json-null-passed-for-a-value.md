# A null passed for a value

**Found by** a model that compared the product with public bug reports.

**How it showed.** `[merged_at]` was true for `"merged_at": null`, `merged_at = null` counted 0, and `(x, 1)[1]` took the null and not the default.

**Cause.** A null is an empty element, so it exists. `null` in a query is a step to a key of that name.

**Fix.** Each is refused with a rewrite: in `Conditions`, `JsonSlips` and `Defaults`. Treating a null as absent would have been a guess, since some authors do ask for the key.
[`otherwise`](../otherwise.md) is the rewrite.

`json-type(x) != 'null'` looks like the rewrite for `[x]`, but it is true where `x` is missing. The messages offer `exists(x otherwise ())`.

The default is known by its form: a list written with commas, under `[1]` or `head`. At first `let $s := (x, 1) return $s[1]` still took the null, and summed 11 for 12. The first repair put the list in the variable's place, and still missed functions, paths, branches and `data`. Now `Flow` finds each `[1]` or `head` that such a list may reach, and `IndirectDefaults` spells it `($s, ())[1]`, which the engine and the evaluator already check. The price is that a null in the list's last place is refused too there. A mark on the value would be exact, but the engine and the evaluator would have had to agree on which operations keep it.

**Cost.** None where the census shows that the name is never null.

**Test.** The rows for `gaps.jsonl` and `null-key.jsonl` in `values.tsv`; `TypeChecksTest`; the grammars.
