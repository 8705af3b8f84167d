# Five ways to a plausible wrong number

**Found by** the shared cases, on 0.6.0.

| Showed as | Cause | Fix |
|---|---|---|
| `edit-distance(name, 'Lu') <= 2` matched every null | A null was the empty string | A missing, null or blank value gives nothing. A literal `''` still counts |
| `PT9M` sorted after `PT1H2M` | Durations were words | They are a kind of string, whose form is its parts and their widths. Ordering two forms is refused |
| For `21:31` beside `1:27:09` the message's rewrite was wrong, and `48:02` beside `01:27:09` wasn't refused | Every time was taken to begin with its hour | The form also has the number of parts. The message gives both readings |
| `depth = 'N/A'` found nothing, where a table had stored that word as null | | It is refused if a null reaches the test, under a name that has no string |
| `sum(/json/*/n)` was 0 on arrays of arrays | Only `_` counted as a step to items | A wildcard does too |

The cookbook also ranked a null first. Its recipes for ranks now leave nulls out.

**A wrong first try.** `edit-distance` spared any constant text, to keep `edit-distance('', 'abc')`. But a function of a missing member is the constant `''` too, so `lower-case(name)` still matched, on just the rows without a name.
It now goes by how the argument is written.

**Stored versions.** 0.6.0's census counts durations as plain words, which would switch the check off. Words now have the next variant, as they did after 0.4.0, and the earlier one means "may have durations or times".
The layout is unchanged. A sort of words that 0.6.0 stored looks at values until it meets one word.

**What a tester found.** The test for `N/A` first went by the values that reach it, so a column that does hold the word was refused on days without it. It now goes by the census. That first asked for a number too, and a second tester lost the error on a projection whose rows had only the nulls.
The message for weeks, or months beside days, named a cast that takes neither. `order by edit-distance(…)` puts rows without a name first, as any sort does with what is missing; the manual and the changelog say to write `empty greatest`.

**Not caught.** `21:31` beside `01:27:09`, with no first part above 24, may well be times of day, and sorts as text. `= 'N/A'` is let through for a name that the census doesn't list.
`/json/*/n` still passes over arrays that are named members, since the data model's rule covers only items.

**Tests.** `laps.jsonl.xq`, `pages.jsonl.xq`, and `times.grammar` against the evaluator.
