# Three leads: infinities in nanoseconds, totals, and a locale

**Found** by models testing the clients, once each. Each then failed a new test.

| How it showed | Cause | Now |
|---|---|---|
| DuckDB's infinities were the years 2262 and 1677 | Only the ends of milliseconds and microseconds were known | Those of nanoseconds are too |
| A German row of totals, or a rounded one, was data | `Gesamtergebnis` was no label, `1.200,50` was read as 1.2005, and a sum had to be exact | A comma after a point is the decimal mark. A sum may be off by half a unit of each last decimal, up to 0.2% |
| A path with `ü` gave a stack trace | The locale wasn't installed, so Java fell back to ASCII. An installed Latin-1 locale works | A message that names the locale |

**Cost.** The last digits of each number in CSV are read once more. It wasn't timed.

**Tests.** `ParquetTest.anInfiniteTimeIsTheLastOrTheFirst`, `CsvHeadingTest.theFourthLineIsNoRow` and `TablesTest.aPathThatTheLocaleCannotSpellIsRefused`.
