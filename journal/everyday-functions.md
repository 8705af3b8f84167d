# Statistics, logarithms and pictures of dates

Six of the 80 tasks of new users failed on a missing function. Each answer has to be the same under every cut, and on every machine.

| Function | Choice | Not built |
|---|---|---|
| `variance`, `stddev`, `corr` | The parser writes them as arithmetic on sums. The textbook formula is shunned with doubles, since it cancels; ours are exact. So they work wherever `sum` does, in its pass, with no new operator | Welford's updates: they round, so the answer would follow the cut |
| The pairs of `corr` | The two paths' common start gives the rows | Pairing two sequences by position: one missing value would shift all later pairs, and give a plausible wrong number |
| Logarithms | `StrictMath`, rounded to 14 places, so a column of them is longs at one scale and takes no object for each row | Significant digits, which give each row its own scale |
| The logarithm of 0 | An error, as no number here is infinite | NaN, which would join the zeros to the negative numbers' group |
| `hash` | CRC-32, which users can reproduce in any language | A stronger mix that only this engine has. CRC-32 is linear, so it is no defence against chosen keys |
| `format-dateTime` | A time is first rounded down to the picture's finest part, so rows share numbers | Zones, fractions and other languages, which are refused |

The reference evaluator shares the parser, so the random tests don't check the formulas. `statistics.jsonl.xq` does, against Python's `statistics`.
