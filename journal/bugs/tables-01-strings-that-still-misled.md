# tables/01, k/13: amounts, hours, infinities, flags and timestamps still misled

**Found** by a model that wrote small files after traits in public bug reports. Dates with named months came from rewriting one file in 73 ways.

| Values | Went wrong | Now |
|---|---|---|
| `3,000`, `$9.50`, `12,25` | sorted as text | refused, with a `replace` |
| `9:05`, `2024-03-04 9:05`, `1:00 PM` | the same | the same |
| `5 Jan 2024` | the same | refused, with `parse-ietf-date` |
| `-Infinity` from Parquet, `-inf` from pandas | sorted after every number, and `number` made it NaN | refused, with a `replace` by `1e999` |
| `False` as a bare condition | counted as true | refused |
| a timestamp `=` a date, or its own time in another zone | never equal | refused, with `substring` or `xs:dateTime`. The first advice, `xs:date`, takes no timestamp |
| a timestamp `=` itself with `.000` | the same | equal |

**Cause.** These had no `StringKind`, and only ordering was surveyed.

**Fix.** Six more kinds. New kinds in the census would have made its bytes unreadable for 0.4.0, so each counts as an irregular word or date there, and the survey tells which it is.
Plain words and dates got a new variant. So an older census, which has the old one, promises nothing, and its versions are surveyed too. `TimeEquality` treats literals, lists, computed strings and nodes alike.

At first any word switched these rules off, as it does for quoted numbers. One `TBD` then let `12,500` sort before `3,000`. So an amount beside a plain number is refused whatever else is there, and there are more placeholders.

**Not done.** Storing infinity as `1e999` would sort rightly, but plus and minus would then cancel in a sum. Exact decimals have no infinity.
It was weighed again for 0.6.0. Unequal magnitudes for the two signs would keep a sum from cancelling, but infinity less itself would still be 0. A numeral past the limit, `1e9999`, has the type of a number and is refused in every use, even in the sorts that work now.
So an infinite float stays a string, which is refused wherever a number is needed (`test_an_infinite_float_gives_the_right_answer_or_a_refusal`).
Refusing the JSON string `"true"` beside `true()` was tried and taken back: the data model says that a value of another type is unequal, and a test holds it to that.

Keys still went by spelling, which was [answers9/06](answers9-06-one-instant-was-two-keys.md).

**Cost.** Sorts and conditions on the strings of older versions read values that they skipped. An equality between dates and a computed string looks at that string's form on each row. Neither was timed.

**Tests.** `stock.csv` in `files.tsv`, `clocks.jsonl.xq`, `StoredTablesTest`, and five palettes and eleven questions in `strings.grammar`.
