# growth/05, queries12/05 and 09: a table answered differently from its export

**Found** by a model that ingested a table's export and asked both the same questions.

| How it showed | Cause | Now |
|---|---|---|
| `version >= '3.9'`, two sorts and `json-type` differed | Codes meant what no JSON value does | [There are none](../no-codes.md) |
| `cost_per_version` sorted 9.50, 12.3, 12.25 | Its name chose an order by parts | A name only refuses, and offers `natural-key` and `number` |
| Timestamps under `row_version` went by their parts beside `draft` (queries12/05) | The same | They sort as under any name |
| 3.11 sorted before 3.9 in a `version` of numbers (tables/02) | Only codes were versions | It is refused in any format |
| `1,000` and `True` were other keys than 1000 and true (queries12/09) | Only quoted plain numbers were looked for | Both are refused with a rewrite |
| One later `waived` split the stored `9` and `9.00` into two keys | An append changed the type of a whole column | A cell keeps the type that it was stored with |

**Tests.** `StoredTablesTest`, `VersionNumbersTest`, `MixedColumnsTest`, and `versions.grammar` against the reference evaluator.
