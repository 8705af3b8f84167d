# user2/02 and 03: failed attempts and deleted rows were ingested

**Found by** a tester. A Spark job's folder was stored with `_temporary/`, so rows counted twice. A Delta table's Parquet files brought back its deleted rows.

**Cause.** Only a key's last name was compared with the known markers, and nothing knew of tables with a log.

**Fix.** Files under the staging folders of Spark, Hive and Hadoop are passed over, unless the source spells that folder out. A listing that meets the log of Delta, Iceberg, Hudi or a Spark stream above any chosen file is refused by that name. So are several local files of such a table, in the command and in Python.

At first only the source's own listing was searched, which misses `t/day=1/`, `t/part-*` and Iceberg's `t/data/`. For those the log's folder is now listed too, if the settings and the keys allow it. Reading the logs would be a feature.

**Cost.** Up to four more listings for such a source. A Delta table that was only ever appended to is refused too, though its files were right.

**Tests.** `TableFoldersTest`, `ObjectStoreTest.aListOfSeveralPagesIsReadInTheOrderOfItsKeys`, and Python's `test_a_failed_attempt_is_passed_over_and_a_delta_table_refused`.
