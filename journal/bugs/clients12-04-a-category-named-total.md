# clients12/04, clients12/09: a table by sex and age was refused, and a remedy misnamed a column

**Found** by a model testing the clients.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| 04 | `Total,3` after the ages 0, 1 and 2 was a bad line | One column that meets its sum was enough | A label that ordinary rows have in that column is a category |
| 09 | Below the advised `sep=,`, the first name kept its quotes | The file's byte-order mark was now on line 2 | It is dropped there too |

A model testing the queries found two wrong guesses in that. One ordinary row was too little, since a month of zeros or the firm Total then let all later totals in (queries12/02). So a total of zeros doesn't count, and one row is outweighed by a row of nothing but sums.
And labels were learned only in the first 200 rows, though signed rates meet their sum anywhere (queries12/08).

**Cost.** Short texts that start as a label does are matched against the labels.

**Tests.** Cases of `CsvHeadingTest.isReadAsMeant`, `aTotalOfZerosHidesNoLaterOne` and `aCategoryMayComeLate`.

**Still open.** That mend refuses `Male,0`, `Total,0`, `Male,1`, `Total,1` again, and its test had been given another input. A reviewing model noticed. The first input is back as `CsvHeadingTest.aCategoryMayHappenToHaveTheSums`, which is expected to fail.

**In 0.6.0.** Only the last row can be totals, it is never skipped as a bad line, and `--skip-last 0` keeps it ([column types](../column-types.md)). That test passes.
