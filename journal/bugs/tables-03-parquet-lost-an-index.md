# tables/03: Parquet lost an index of pandas, and integers of 128 bits became Base64

**Found** by a model testing the clients. A frame with a named `RangeIndex` came without that column, and polars' `Int128` 1 was `AQAAAAAAAAAAAAAAAAAAAA==`.

**Cause.** Parquet's own schema has neither. The range is only in pandas' metadata, and the integer's type only in Arrow's.

**Fix.** `PandasIndex` adds a named range as the last column, where pandas puts any other index. `ArrowHint` tells which bytes are integers.

A range is left out if its length isn't the file's. `partition_cols` copies the whole frame's range into each part, which then no longer says which rows it has. pandas itself reads such a folder back with the wrong ids.
A file that pyarrow has sorted keeps its range, and is read as pandas reads it. Metadata that is no JSON is passed over.

**Cost.** Such files convert to other text than in 0.4.0.

**Tests.** `ParquetTest.aNamedRangeOfPandasIsAColumn` and `integersOf128BitsAreNumbers`.
