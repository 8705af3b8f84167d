# values/02: a timestamp that an `if` chose was compared as text

**Found** by a model testing paths and values.

**Seen:** `[at >= (if (plan = 'free') then '2024-06-01T00:00:00Z' else …)]` lost `…00:00:00.000Z`, counted nulls for `<`, and let mixed zones pass. So did a list of literals, and `$day || 'T00:00:00Z'`.

**Cause:** the rules for literals applied only where the other side was one constant. The evaluator had been written to match.

**Fix:** a string knows which literals it may be, through choices, joins of literals, paths and groups' keys. `ChosenLiterals` compares against each of those on the rows that have it, and as text on the rest. The evaluator applies the rules to every pair of items.

**Cost:** one comparison for each such literal. A string that is computed from the document, or by another function than `concat`, is still text.

**Tests:** `deadlines.jsonl.xq`, and `strings.grammar`.

Distributing the comparison over the syntax of an `if` would have missed a choice that is bound by `let`, or is a group's key.
