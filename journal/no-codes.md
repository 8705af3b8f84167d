# A table has no codes

**Problem.** Release 0.5.0 gave the cells of a CSV column that also had text a type of their own: strings in results and exports, numbers in a sort, and ordered by their parts under a name such as `version`.
No JSON value means that, so a table and the ingest of its export answered differently (growth/05). The reference evaluator never knew of codes, so no random test saw them, and each fix had brought the next bug: [user/01](bugs/user-01-ids-in-csv-became-numbers.md), [tables/02](bugs/tables-02-leads-on-tables.md), [clients12/01](bugs/clients12-01-the-order-of-codes.md).

**Decision.** Such a column holds plain strings. A name or a look may refuse a query, and never changes an order.

## The tables that 0.5.0 stored

Their chunks have the cell `42` under a number's label, and only the manifest says that its column has text.

| Option | Why not, or why |
|---|---|
| Forget the list, and read the labels | `10e2` and `1000` become one key, and the export changes |
| Convert the chunks | A new chunk format, and a reader for the time before the conversion all the same |
| Change the labels as a chunk is opened | Types are also in tiles' paths, rims, crowns and the ranges of chunks, and every task, append and compaction would need the list |
| **Keep the list, for types only** | `UnquotedStrings` gives those cells the type of strings where the planner, `json-type`, `serialize`, `export` and `describe` ask. Nothing after that knows |

Only the last was built. Its price is that such a table still refuses appended numbers under those names, until it is ingested again.

`StoredTablesTest` has a table that 0.5.0 stored, its export, and 61 of that release's answers. Each query must give the same answer or message on the table and on its export.

## What would have changed in silence

Going through each use of the deleted code showed where plain strings give another answer and no error. These are now refused for any JSON:

| Query | 0.5.0 on codes | As plain strings |
|---|---|---|
| `sure = ok`, where `sure` has `true` and `maybe` | pairs the trues | 0 |
| `sure = true()` | refused | 0 |
| the keys of `sure` and `ok` together | one `true` | two |
| `fee < '5'`, where `fee` has `100` and `waived` | refused | counts `100` |
| any order of `version` | by its parts | 3.10 before 3.9 |

`= true()` is refused only where no value is a Boolean, since among real ones the string `"true"` has always been just unequal. Refusing it everywhere failed a test of that rule.

A sort of `fee`, and `fee > limit` where both have words, are now in text order, even with amounts such as `1,000` among the words. Refusing those would refuse a sort of titles, or `$a/title < $b/title` wherever two titles are `300` and `1984`.

## Versions

| Option | Verdict |
|---|---|
| Refuse only strings | A CSV column of 3.9 and 3.11 holds numbers, and would still sort wrongly (tables/02) |
| Refuse only where two values disagree | A survey and a new kind of string in the stored census |
| **Refuse each value by itself** | One check on its row. Numbers pass if they have one digit after the point, since their two orders then agree |

`natural-key` gives a string, so sorts, comparisons and groups needed nothing new. A key compared with a plain text would be a plausible wrong count, so a key has [a static type of its own](bugs/natural-key-passed-for-text.md).

**Wrong guesses.** The refusal was expected to come before that of quoted numbers, whose `number(x)` is bad advice here, but errors with that code all ranked last. And `version/text()` lost its name, which the random test found at once.

**Left.** A group's key and a distinct value keep only a name that their step spells, so sorting those after a wildcard isn't refused, nor always after `text()`. Nothing was timed.
