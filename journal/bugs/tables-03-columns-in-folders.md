# tables/03: a column that was only in a folder's name was dropped

**Found** by a model that read `year=2024/part-0.parquet`. `sum(/json/_[year = 2024]/n)` was 0.

**Cause.** Spark, Hive and pyarrow leave the columns of a partition out of its files, and only the bytes were read.

**Fix.** `Partitions` adds them to each row, for CSV too. The whole path counts, so the working folder makes no difference. One file used to reach a coordinator without its name, so both clients now send such a file as a form.

**Cost.** Any folder with `=` in its name gives a column. A pipe has no path.

**Tests.** `ParquetTest.aFolderGivesAColumnThatTheFileLacks`, `test_a_folder_gives_its_column`.
