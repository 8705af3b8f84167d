# String functions read an array as its items run together

**Found by** a model that compared the product with public bug reports.

**How it showed.** `contains(tags, 'art')` matched `["car", "tax"]`, and `string-join(tags, ',')` gave `cartax`.

**Cause.** Comparisons and arithmetic refused arrays and objects, but every string function took a node's string value, as on XML.

**Fix.** `StringArguments` checks each text argument, and `Library` applies it to every function but `string`, so a new function is safe by default.
`string-join`, `tokenize` and `analyze-string` take sequences and call it themselves. `||`, casts, declared types and constructors are calls of those.

Taking an array as its items was the other choice. It helps only `string-join`: `contains` of two items is an error anyway, and would then work on
just the documents whose arrays have one. The check is on the array's own row, and not in the function's body, where the message would name the record.

**Cost.** None where the census shows that the name is never an array or object. Otherwise a test of labels.

**Test.** The rows for `orders.jsonl` in `values.tsv`, one for each function; `TypeChecksTest`.
