# leads-lower/03: three uses of constants were refused

**Found by** a model testing the answers.

| Query | Cause | Fix |
|---|---|---|
| a parameter `as xs:string*` with 300 numbers, `QUERY_TOO_COMPLEX` | a printed constant was no literal, so the list was a chain of comparisons and not one look-up | it is a literal |
| `string-join(1 to 130, ',')`, `QUERY_TOO_COMPLEX` | each separator counted toward a string's 256 parts | a literal separator doesn't count |
| `let $n := 2 return //n/ancestor::*[$n]`, `NOT_LINEAR` | a constant position was told from the predicate's syntax | a predicate that is refused is tried again with such variables as literals |

**Cost.** The last has a plan for each value of the variable.

**Tests.** `LongLiteralsTest`, and `composed.xml.xq` in `ExamplesTest`.
