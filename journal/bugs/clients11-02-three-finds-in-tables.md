# clients11/02, clients11/04, clients11/05: three finds in tables

**Found** by a model testing the clients.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| 02 | A column of `float32` or `float16` didn't match itself as a parameter | Ingest rounded 123456792 to its shortest digits, which Python sends exactly. It printed a `float16` as a `float32` | Ingest follows the client's rule. Rounding in the client would miss the same integer in JSON |
| 04 | A row of totals doubled the sum if a date stood before its label, the label came last, or a cell had an exponent | Only the first text was a label, and only sums after it counted | Any cell before a sum is a label, and so is a last one just after it. At any distance, the row `30,c,sum` below the ids 10 and 20 was refused |
| 05 | `id, address` split the row `1,"5 Main St, Boston"` inside its quotes. A list of ids kept a repeated heading | Only the heading's quotes were weighed. A single column was never checked, for the sake of lists of words | The rows' quotes count too, and a column of numbers is checked |

**Cost.** A table that has `Total` as a category in a later column is now refused, as it was for the first. Each short text is copied once more, which wasn't timed. Such floats convert to other text than in 0.4.0.

**Tests.** `ParquetTest.aShortFloatIsWhatPythonSendsForIt`, `CsvHeadingTest.theFourthLineIsNoRow` and `isReadAsMeant`.
