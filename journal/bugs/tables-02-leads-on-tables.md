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

**Numberings.** Under any other name, `3.1` and `3.10` were still one number, and even as codes they sorted 3.10, 3.1, 3.11, 3.9. A last zero among fractions of several lengths is too weak a sign, since it would split the prices `12.5` and `12.50`.
`Fractions` asks for a tenth beside a one-digit fraction of the same whole part, in a file with nothing that only amounts have. `Numberings` orders such a column by its parts. `max` and the bound `3.9` take numbers, so they are refused with a rewrite.

**Open.** `2.5` and `2.50` under a name that says nothing are one number, and so are `3.1` and `3.10` if no one file has both kinds. No fix is possible: two files of prices from different programs have the same cells.

**Cost.** The new refusals, and one more look at each number of CSV. Nothing was timed.

**Tests.** `CodeColumnsTest`, of which `andWhateverTheirDigits` is expected to fail, `CsvHeadingTest`, `TablesTest` and `lookalikes.jsonl.xq`.
