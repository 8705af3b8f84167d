# A failed Parquet download left threads on its coordinator

Each download that failed while its rows were read left one thread for each core, for ever. Hardwood's writer owns a pool that only `close` or `abort` ends, and we called `close` only on success, since it writes the footer.

`ArrowToParquet.convert` is now the only way in, and always calls `abort`. `ArrowToParquetTest` fails without that.
