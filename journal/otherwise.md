# `otherwise`

**Problem.** `(x, 0)[1]` was the only way to give a default, and it [took a null](bugs/json-null-passed-for-a-value.md). Its refusal needed a short rewrite.

| Option | |
|---|---|
| `(x[json-type(.) != 'null'], 0)[1]` | Works already, but nobody writes it twice, and it takes only nodes |
| A new kind of expression | The plan's bytes, the types, the column types, `ArrayUses`, folds and the moving of `let`s would each need a case for it |
| **The parser writes it as `let` and `if`** | All of those already follow variables and guards. The only new part is a test for null on one item |

The left side is bound by `let` and not copied, since a chain of them would double at each link.
The precedence is that of XPath 4.0's later drafts, between comparisons and `||`.

The engine and the evaluator share the parser, so their comparison can't find a fault in this translation. `values.tsv` has answers for it that were worked out apart from both.
