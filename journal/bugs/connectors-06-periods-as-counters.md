# connectors/06: a DataFrame's month was stored as 648

**Found** by a model testing the connectors. One second was also stored as 1 or as 1000000000, `'ada'` beside some bytes in Base64, and a datetime after a date without its time.

**Cause.** pyarrow writes periods and durations as integers, with their meaning only in its own schema. And it converts a column of objects to one type.

**Fix.** The first plan was to mend the client alone. But a file from `to_parquet` has the same integers, so the reader now looks at Arrow's schema (`ArrowHint`): a duration becomes seconds, and a period is refused.
The client turns periods into their names, and refuses objects of several types, in lists and dicts too.

A model testing the fix appended seconds to the nanoseconds that 0.4.0 had stored (answers9/04). The manifest now notes columns of durations, and an append to numbers without that note is refused. Durations inside lists and structs had no note at first. Their column now has it, and the check covers arrays and objects (`TablesTest.secondsInsideAStructAreNotAppendedToCounters`).

Accepting such an append was weighed again. Stored counters and stored seconds are the same JSON numbers, and no manifest says which release or unit they came from, so only the user can tell. The refusal stays, and `TablesTest.secondsAreAppendedToSeconds` is expected to fail.

**Cost.** Two small libraries that the release already had. The client looks at each value of a column of objects, unless pandas knows them all to be strings or numbers.

**Tests.** `ParquetTest.aDurationIsItsSecondsAndAPeriodIsRefused`, and two in `test_sources.py`.
