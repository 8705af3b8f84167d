# user/06, k/80, connectors/07: three faults in the forms of a table

**Found** by models testing as an analyst, and testing the connectors.

| How it showed | Cause | Fix |
|---|---|---|
| `-o csv` printed nothing for no rows, which pandas can't read | the heading waited for the first row | it doesn't |
| Arrow had node objects for a list of JSON leaves of mixed types | only columns with arrays or objects wrote leaves as values | mixed columns do too |
| `frame` of the 0.3.0 client raised `KeyError` on an object | it takes every object under `spinecut.encoding=json` for a node | such a column has a second key of metadata |

Another value for the first key would have broken programs that follow 0.4.0's manual. The old client compares all of the metadata, so one more key makes it take the column as text. None of this costs anything.

**Tests.** `TablesTest.csvHasItsHeadingWithoutRows`, and two in `test_sources.py`.
