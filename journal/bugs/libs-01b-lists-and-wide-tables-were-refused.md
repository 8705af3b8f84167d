# libs/01b: nodes refused Parquet that 0.4.0 had stored

**Found by** a model testing the fix of libs/01, which caused it. No release has it.

**Symptom.** Lists with no page index, as pyarrow writes them, and DuckDB's wide tables got `TOO_LONG` from a worker of 512 MiB, which spares 341. Release 0.4.0 read the first four files below in such a heap.

**Cause.** Without an index the library gives every page of lists its group's first row, and so decodes all at once. And we reserved 16 bytes for each value of a page, though an `int` or a dictionary's code takes 4. DuckDB writes one page for 122,880 rows.

**Fix.** `ParquetPageIndex` counts the rows that each page begins, and shows the library a file with that index. Values are reserved by their widths. We had guessed that this would take another library.

| File | Reserved before, MiB | After | Live heap before | After |
|---|---|---|---|---|
| 50,000 lists of 384 floats | 467 | 42 | 434 | 43 |
| 70,000 lists of 512 integers | 625 | 134 | 372 | 60 |
| DuckDB, 200 integer columns | 428 | 130 | 123 | 120 |
| DuckDB, 100 columns of words | 215 | 66 | 68 | 68 |

The live heap includes the JVM's own. These and 120 random files of nested columns, from pyarrow, DuckDB and Polars, gave the same text as in 0.4.0.

**Cost.** Pages of unindexed lists are unpacked twice. A page is still decoded whole, so one of 19 million floats from DuckDB needs most of a gigabyte; 0.4.0 refused it in 512 MiB too.

**Tests.** `ParquetMemoryTest`: `listsWithoutAnIndexAreReadAPageAtATime`, which was expected to fail, and the two wide files.
