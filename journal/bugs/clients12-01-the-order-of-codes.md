# clients12/01, 02, 03, 05 and 06: codes in the wrong order, or silently unequal

**Found** by a model testing the clients. Most came with the codes of 0.5.0.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| 01 | Beside `12B`, groups came as 10, 101, 2, 9 | Only sorts took codes for the numbers that they spell | Groups and a document's distinct values get that order |
| 02 | `2024.01.0` was above `'2024.6'`, and timestamps under `row_version` went by their parts | A part's length counted its zeros, and the name alone made a numbering | Zeros are dropped, and it takes a cell that is no time |
| 03 | After `--into` as `py_version`, the latest was 1.9.0 | The order was handed on only under the same name | So it is under any name that ends in `version` |
| 05 | `1,000` was unequal to 1000, and `True` to true | Codes are compared as written | Both are refused with a rewrite, as beside a literal |
| 06 | Listed with a column that has no `3.10`, versions sorted as amounts | Plain numbers cancelled the numbering. And paths that overlap lost their names on the way to their nodes | Numbers go along, and the names are kept |

**Cost.** Groups by a column of codes that has numbers are sorted once more. For the first of 865,000 such groups, two warm runs on a loaded host showed no difference from the same keys as strings.

**Left.** One node's or group's distinct codes come in text order unless they are sorted. Versions that `--into` renames to `$v` are plain strings, since the stored answer doesn't know where a column came from. A fix for each is left to try.

A model testing the queries found three more. Versions that a wildcard reached sorted as amounts (queries12/04), so such an order now refuses a code such as `3.10`.
The other two, queries12/05 and 09, [went with the codes](growth-05-a-table-and-its-export.md), as did the fixes and tests here.

**Tests.** `CodeOrderTest` and `ClusterDerivationTest.versionsKeepTheirOrderUnderAnotherNameOfVersions`. One case of `TablesTest` had expected the text order, and now expects the other.
