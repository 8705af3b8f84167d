# timestamps/01: which strings meet a JSON timestamp by its instant

**Found by** a model testing the language, as two leads. Working on them showed a third.

| How it showed | Cause | Fix |
|---|---|---|
| Looking rows up by `distinct-values(…/string(t))` counted 39 for 9 rows | The strings were told apart as text, and then matched as instants | What `string` gives is matched as text. `Origins` carries that through choices, joins and keys |
| `t = tokenize(…)` missed other zones | Words were exempt, since putting them on rows is refused in some places, and copies a shared text | The text is respelled on its own row, word by word, and surveyed there |
| `t = @t` across documents missed other zones, and `t >= @t` was false for equal values | XML was compared by its spelling. For order, only the JSON side lost its zone and zeros | An XML value counts as a string for `=`, and as a JSON timestamp for order. So does a match of `analyze-string` |

Making all computed strings text would have mended the first too, but `t = concat(day, 'T00:00:00Z')` would miss `.000Z` again. So keys made by another function, such as `normalize-space(t)`, still find all rows of their instant.
The evaluator had been written to agree with the first and third, and no grammar drew the second.

**Second fix** (queries11/04, found by a model testing the first). Distinct values were all matched as text if `string` might have given any. A group or a distinct value now asks for text only if `string` gave all that it stands for.

**Third fix.** Where one node's own mixed strings were listed as distinct, or one was picked by `min`, `max` or a position, all went by their instants. A group's distinct values went by their first row.
A picked string now travels with a digit that tells whether `string` gave it (`Tagging`), and a listed one is looked up in a second set, of the strings that it didn't give. Of equal strings, one of another kind stands for all.
A second value in the one set was considered, but would have counted such strings twice toward its limit. Only sequences that mix both kinds, on a document with timestamps, pay.

**Cost.** Where a name may hold dates, `=` with words splits the text three times, and `=` with XML has one more case. Both may now be `MISLEADING_STRING`, as beside any string. Not timed.

**Tests.** `instants.jsonl.xq`, `SeveralDocumentsTest.aTimestampMeansTheSameBesideXml`, and eight questions in `strings.grammar`.
