# clients10/02: a map's keys were taken for a heading

**Found** by a model testing the clients. An append of Parquet was refused for `user-agent` beside `User-Agent`.

**Cause.** A folder's column made the source count as CSV, with all its names as the heading.

**Fix.** Only the columns that came without a type have to be spelled alike.

**Cost.** None.

**Tests.** `TablesTest.theKeysOfAMapAreNoHeading`.
