# clients12/04, clients12/09: a table by sex and age was refused, and a remedy misnamed a column

**Found** by a model testing the clients.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| 04 | `Total,3` after the ages 0, 1 and 2 was a bad line | One column that meets its sum was enough | A label that an ordinary row has in that column is a category |
| 09 | Below the advised `sep=,`, the first name kept its quotes | The file's byte-order mark was now on line 2 | It is dropped there too |

**Cost.** The short texts of the first 200 rows are matched against the labels. Later on, a series is far below its sum.

**Tests.** Cases of `CsvHeadingTest.isReadAsMeant`.
