# storage9/08: a plain Parquet table was called malformed

**Found by** a model testing the fix of libs/01, which caused it. No release has it.

**Symptom.** 20 columns of a million integers, as pyarrow writes them, got `MALFORMED_PARQUET`, "stalled". None of our twelve files for memory had shown it.

**Cause.** We let the library read nothing ahead, trusting its stated guarantee that the next batch always advances. Without a page index it only guesses which rows a range has, so one that it needs can count as early.

**Fix.** 8 MiB may be read ahead, and are reserved. No fixed amount is safe for every file, so a stall doubles it, and the read goes on from the same row.

171 random files from pyarrow, DuckDB and Polars, with and without indexes, lists and skew, then gave the same bytes as in 0.4.0. That comparison should have come before the first fix.

**Cost.** 8 MiB more for each read.

**Test.** `ParquetMemoryTest.aWideTableWithoutAnIndexIsReadToItsEnd`.
