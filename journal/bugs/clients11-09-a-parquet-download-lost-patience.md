# clients11/09: Python gave up a Parquet download that was making progress

**Found by** a model testing the clients, behind a proxy that reset its connections twice, 33 s apart.

**Cause.** Patience ran from the first failure. Only `export` renewed it after progress.

**Fix.** Both go through `Client._copy`.

**Cost.** None.

**Test.** `test_each_step_of_a_parquet_download_renews_the_patience`.
