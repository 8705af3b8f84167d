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

**Open.** Under any other name, `3.1` and `3.10` are one number. Taking a last zero among fractions of several lengths for a sign of codes would split the prices `12.5` and `12.50` instead.

**Cost.** The two new refusals. Nothing was timed.

**Tests.** `CodeColumnsTest`, of which `andUnderAnyOtherName` is expected to fail, `CsvHeadingTest`, `TablesTest` and `lookalikes.jsonl.xq`.
