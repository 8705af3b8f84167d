# Three leads: infinities in nanoseconds, totals, and a locale

**Found** by models testing the clients, once each. Each then failed a new test.

| How it showed | Cause | Now |
|---|---|---|
| A German row of totals, or a rounded one, was data | `Gesamtergebnis` was no label, `1.200,50` was read as 1.2005, and a sum had to be exact | A comma after a point is the decimal mark. A sum may be off by half a unit of each last decimal, up to 0.2% |
| A path with `ü` gave a stack trace | The locale wasn't installed, so Java fell back to ASCII. An installed Latin-1 locale works | A message that names the locale |

**Undone (queries12/06).** DuckDB's infinities in nanoseconds are the years 2262 and 1677. Reading them as 9999 and 0001 also changed pandas' `Timestamp.max` and `min`, which have the same bytes. No other time of that type lies beyond them, so they stay as they are.

**Cost.** The last digits of each number in CSV are read once more. It wasn't timed.

**Tests.** `CsvHeadingTest.theFourthLineIsNoRow` and `TablesTest.aPathThatTheLocaleCannotSpellIsRefused`.

**Open (queries12/07).** Totals of `1200,5` and `300,25`, of `1.200` and `300`, and of rounded whole numbers are stored. A second sum that reads each cell the German way is left to try. Slack for whole numbers would refuse small counts by chance. `totalsAreFoundAmongDecimalCommas` is expected to fail.

**In 0.6.0.** A last row of totals is found among rounded whole numbers, grouped digits and decimal commas, which closes queries12/07 ([column types](../column-types.md), `CsvHeadingTest.theFourthLineIsNoRow`).
