# tables/02, queries10/08: the leads on tables

**Found** by models testing the rules for tables. Each was seen once, and then failed a new test.

| How it showed | Cause | Now |
|---|---|---|
| `3.1` and `3.10` were one group | No cell was text | They are codes in a folder's name, and under a name such as `version` |
| A third file's `N` became another key than the second's `n` | Only the first heading was kept | All names so far count, across workers' runs too |
| `A1,10,20` passed for a heading | Any two numbers are a series | A code in capitals makes it a row |
| The code 100 was below `'5'` | It compared as text | Refused where the lengths differ |
| A JSON row turned older codes into numbers | Codes go by name | The append is refused |
| Grouping was refused if one member of a collection had codes | They passed for quoted numbers | A code in its shortest form is that number, as in an equality |
| `(items/_/id, items[not(_)]/id)` was refused | The halves weren't written alike | A test of shape doesn't count |
| Sorting `10.100.200.100` was refused | It is also an amount | It counts as neither |

**Wrong guess.** Keeping the codes under an append of JSON turned its numbers into strings, nested ones too (queries10/08).

**Still refused** (queries10/08). A cell and a JSON number are stored with one label, and plans, exports, `serialize` and `nest` all know codes by that label. Going by depth as well would spare only nested members, and not a table that was appended below the root.
Going by chunk doesn't survive compaction. It needs a mark on each cell, and so a new format, which wasn't written. `TablesTest.aNestedNumberIsAppendedBesideCodesOfItsName` is expected to fail.

**Versions.** Even as codes they sorted 3.10, 3.1, 3.11, 3.9. Under a name that ends in `version`, `Numberings` now orders codes by their parts. `max` and the bound `3.9` take numbers, so they are refused with a rewrite.

**An attempt that was undone (queries11/01, queries11/02).** Any column with both `3.9` and `3.10`, and nothing that only amounts have, was taken for a numbering. A model testing the queries showed that prices then compared by parts, so 12.25 was above 12.3, and that the verdict depended on how the rows were split into files.
Signs that merge across files mended the second. But the prices `3.5` and `3.10` have the very cells of two releases, so any such guess answers one of them wrongly, and an append could change the type of stored cells.

**Since then** [codes have been deleted](../no-codes.md), with the tests of them below.

**Open at the time.** Under any other name, `3.1` and `3.10` are one number, and no fix is possible, as that shows. A `version` with neither text nor a last zero, such as `3.9` and `3.11`, is still amounts.
Sorting a node's or a group's distinct codes had [a bug of its own](versions-01-distinct-codes-sorted-as-text.md).

Both follow the data model, which makes `3.10` a code only "in a CSV column that also holds text". A column of nothing but numbers has amounts.

**Cost.** The new refusals. Nothing was timed.

**Tests.** `CodeColumnsTest`, of which `andUnderAnyOtherName` and `versionsNeedNoTenthToShowIt` are expected to fail, `CsvHeadingTest`, `TablesTest` and `lookalikes.jsonl.xq`.

**In 0.6.0.** A name gives no type. `3.10` among numbers under a name such as `version` stops the ingest, and `--type COLUMN=string` keeps it apart from `3.1` under any name ([column types](../column-types.md), `ColumnTypesTest`).
