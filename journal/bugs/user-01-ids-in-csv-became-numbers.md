# user/01, user/03: ids in CSV became numbers

**Found** by a model testing as an analyst with ordinary files.

**How it showed.** `nest` cut a thread at the id `12e45`. The releases `3.1` and `3.10` were one group, and the account `0042` joined `42`. One title, 1984, put quotation marks around every other title in a Parquet download.

**Cause.** Each cell was typed alone. Whether `3.10` is a price or a release shows only in its column.

**What was weighed.**

| Design | Why not |
|---|---|
| A quoted cell is a string | Writers that quote everything would lose their prices, and most codes aren't quoted |
| A number that doesn't print as written is a string | That is every price such as `12.50` |
| Type a column by its first rows, or in a first pass | The answer would depend on the order of files and appends, since stored rows can't be typed again. Pipes and workers' fetches have no first pass |
| Refuse any key that mixes numbers and words | JSON's numbers have their own types, and mixed keys are right there |

**Fix.** The stored text is as before. The converter notes whether each column holds text, and the manifest keeps that (`CsvColumns`). It is a union, so no order matters. The planner gives such a column's numbers the type of strings (`CodeColumns`),
and so do node references, `serialize` and export (`Codes`). Doing that in the plan, and not in the tile's reader, keeps cached summaries right where two versions share a chunk.
Two more signs count as text: an exponent that no program writes, and a quoted number in a row that has a bare one.

**What was guessed wrongly.**
- That codes could simply be strings. Then one `waived` among fees would sort 100 before 9, in silence. So codes that spell numbers are still *ordered* as numbers, and `json-type` still tells them from words.
  `nest` and `--into` hand the note on, for the same reason.
- That `nest` needed nothing more. In an outline, the ids `1.10.1` hold text and the parents `1.10` don't. It now reads both as written if such a spelling is on both sides.
- That an equality could go by spellings whenever one side has codes. A model testing the fix (answers9/01) showed a fee of 9 unequal to 9.00 paid, and the months `01` to `09` joining nothing. Beside a number, a code in its shortest form is now that number, and any other numeral is refused.
- That `--into` could hand the note on by name (answers9/02). A group's key has a new one.

**Cost.** A look at each cell while converting, and for `nest` one or two small queries more. None was timed. Versions from 0.4.0 have no note, and have to be ingested again.
A name under which JSON or Parquet brought numbers to the same document never holds codes, since those numbers have their types.

**Tests.** `CodeColumnsTest` at every split and two cuts, `TablesTest` for appends, `stock.csv` in `files.tsv`, and `test_ids_in_csv_are_as_written`.
