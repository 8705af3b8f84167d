# clients10/05: a date past 9999 came before all others

**Found** by a model testing the clients. DuckDB's `infinity` is stored as `+5881580-07-11`, so `valid_to > valid_from` left out the current rows.

**Cause.** Signed years were refused only if all values had one.

**Fix.** One among plain dates is refused too, with a `replace` that orders it rightly.
That left every query on such a file refused. So an infinity is now read as the end of 9999-12-31, or the start of 0001-01-01, as DuckDB's own Python client gives it. The word `infinity` would sort rightly too, but no date function reads it.

**Cost.** Such columns are surveyed. An infinity equals a real 9999-12-31.

**Tests.** `ParquetTest.anInfiniteTimeIsTheLastOrTheFirst`, `lookalikes.jsonl.xq`, and a palette of `strings.grammar`.
