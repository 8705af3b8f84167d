# A column's type needs two passes

**The problem.** 0.5.0 stored each cell of CSV as what it spelled, and noted in the manifest which columns also held text. The engine then read those columns as "codes".
So a table answered differently from its own export, a name changed an order, and one later `waived` split the stored `9` and `9.00` into two keys.
The new rule gives a column one type, from all of its cells. No row can then be written before the last cell of the last source has been seen.

## Options

| | Design | For | Against |
|---|---|---|---|
| A | Type from a sample, and stop at a later cell that doesn't fit | One pass | The outcome depends on the order of the rows, and a good file fails at its end |
| B | Type from a sample, and start over if that was wrong | Usually one pass | Uploaded ranges and saved slices would have to be taken back, and a pipe still needs a copy |
| C | Store cells as they spell, and relabel at the commit | One pass | That is codes again: the stored text isn't the export |
| D | **Survey every cell, then convert** (`ColumnSurvey`) | The text is still a function of the sources, so cuts, resumes and IDs don't change. A few flags a column, which merge in order, so workers survey their own files | It parses twice. A stream is copied to a temporary file, under zstd |

Only D was built. `eval` of a sum over 3 million rows of 7 columns, 152 MB, whose last row makes one column strings. It ran alternately on 4 cores of a host with a load above 30:

| | Wall s | CPU s |
|---|---|---|
| 0.5.0 | 5.3, 5.8, 6.8 | 11.1, 14.0, 14.5 |
| two passes over the file | 7.0, 7.9, 8.5 | 14.7, 16.9, 18.3 |
| a pipe, with its copy | 9.6, 10.3, 9.1 | 17.3, 19.9, 18.2 |

So a file takes about a third longer. Surveying several local files at once is untried.

## What counts as a number

- **A word for a missing value is null among numbers.** 0.5.0 kept `N/A` as a string, on which `sum` stopped. Keeping it would change no answer, but the column would have two types. The price is that `x = 'N/A'` finds nothing in a table that is ingested now. A column with nothing but such words holds strings, since `NA` is also a country.
- **`007`, `+49`, `10e2` and a quoted number beside bare ones are strings,** as are `True` and `FALSE`. Reading them would lose what was written, while a string that spells a number still sums. `--type` reads them. A stored type of number doesn't: an append of the postal code `01234` stops.
- **`1.200` between semicolons stops the ingest.** The first idea was to stop only in a column of numbers. But beside `k.A.` it would be a string, and a sum that leaves out that word reads it as 1.2. So only `--decimal`, a string type, or a column of numbers with one such as `2.5` settles it.
- **A name only stops.** `3.10` under `version` asks for `--type`.

## Lines that may be no rows

Totals, a repeated heading and quotes that seem to hide rows were bad lines, so `--skip-bad-lines` dropped them on a guess, and with them a firm named Total. Each now stops the ingest, and names an option.

Only the last row can be totals. A wrong stop now costs one option, so the test became looser and shorter: a label, and a cell within 5% of a sum above, read with either decimal mark.
That replaced the tracking of rounding and of labels that are categories. The label alone would have stopped every table by sex that ends in `Total`. Subtotals in the middle are now rows, where 0.5.0 refused them.

`--skip-last` counts lines and not records, since a footer such as `Source: "…` needn't be well-formed.

**Tests.** `ColumnTypesTest`, `TableOptionsTest`, `CsvHeadingTest`, and `ExportedTableTest`, which compares 150 random tables with their exports. It failed for 101 of them before.
