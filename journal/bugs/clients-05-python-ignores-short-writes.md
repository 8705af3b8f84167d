# clients/05: Python's `download` and `export` returned normally with a truncated file

**Found by** a model testing the clients.

**How it showed.** With `PYTHONUNBUFFERED=1` and a disk that filled during the last part, both returned, and the script exited 0.

**Cause.** An unbuffered file's `write` returns how much it took, and raises only at the next call. Both ignored the count.

**Fix.** One function, `write_all`, writes until all is taken, and turns `OSError` into `CANNOT_WRITE`. An object whose `write` returns nothing is taken at its word, unless it is a raw file, where that means "would block".
From the same report: a scalar with more digits than Arrow's decimals now goes as JSON, as a column of them does, where it raised pyarrow's own error.

**Cost.** None.

**Tests.** `test_a_short_write_is_finished_or_reported`, `test_numbers_too_long_for_arrow_are_still_numbers`.
