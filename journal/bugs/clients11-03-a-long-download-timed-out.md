# clients11/03: the console couldn't save a download that took two minutes

**Found by** a model testing the clients, in a browser behind a link of 250 KB/s. A Parquet file of 36 MB started again once, and ended as `UNREACHABLE`. The larger CSV of the same table was saved.

**Cause.** Each request had a limit on its whole time, which was chosen for a range of a few megabytes. Parquet can't be joined from ranges, so it is one request.

**Fix.** The limit is on silence, and starts again with each byte. That holds for JSON replies too, which had the same mistake at 30 s.

**Cost.** A reply passes through one more stream.

**Test.** `api.test.js`, with a mock clock.
