# clients10/05: a date past 9999 came before all others

**Found** by a model testing the clients. DuckDB's `infinity` is stored as `+5881580-07-11`, so `valid_to > valid_from` left out the current rows.

**Cause.** Signed years were refused only if all values had one.

**Fix.** One among plain dates is refused too, with a `replace` that orders it rightly.

**Cost.** Such columns are surveyed.

**Tests.** `lookalikes.jsonl.xq`, and a palette of `strings.grammar`.
