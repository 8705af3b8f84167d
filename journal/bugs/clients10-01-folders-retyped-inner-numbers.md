# clients10/01: a folder's codes turned Parquet's numbers into strings

**Found** by a model testing the clients. Below `month=09/`, a struct's own `month` was exported in quotes.

**Cause.** Codes go by name, at any depth.

**Fix.** The reader tells `Partitions` the keys of its numbers, and such a name holds no codes.

**Cost.** A hash look-up for each number below such a folder. Grouping by that folder's `09` and `10` then needs `number`.

**Tests.** `TablesTest.foldersKeepTheirZerosAndLeaveInnerNumbersAlone`.
