# doors2/02, 03, 04, 06 and 07: the wrong files were dropped, refused or stored

**Found by** a tester of the fix of user2/02.

| It showed as | Cause | Fix |
|---|---|---|
| Named files under `_tmp.export/` were dropped in silence | The whole path was matched against loose patterns | For named files, only the tools' own spellings count, below the folder that all share |
| CSV beside `metadata/a.csv.metadata.json` was refused as Iceberg | Any such name counted, for any format | Only Iceberg's own names count, for Parquet |
| Hudi's `us/` partitions were stored with replaced rows | The search climbed only through folders with `=` | For Parquet it climbs to the top |
| Java stored Delta tables and failed attempts | The checks were in the command | They are in the client's `TableFiles`, which the command uses |
| A busy Iceberg table in S3 passed | Only one page of its log was listed | All pages are, until an entry is found |

**Not chosen.** Refusing every format at any depth: CSV in a table's `export/` is no part of it. Sharing one class between the cluster and the client: the client depends on no module, so the patterns are in both, and in Python.

**Cost.** Up to three listings for each folder above a Parquet source in S3. Plain Parquet that is kept inside a Delta table's folder is refused.

**Open.** A form that is sent by hand is taken as it is, since the coordinator sees neither the log nor all paths at once.

**Tests.** `TableFilesTest`, `TableFoldersTest`, `ObjectStoreTest.aListOfSeveralPages…`, and Python's `test_named_files_count_unless_a_log_above_them_covers_them`.
