# clients10/04: after `--into`, appended codes merged

**Found** by a model testing the clients. `3.1` and `3.10` were one id, though `A7` stood beside them.

**Cause.** The stored answer forgot the columns that had only numbers so far, and those then passed for JSON's.

**Fix.** It keeps them, unless another of its sources has typed numbers of that name. That exception was missed at first (queries10/08).

**Cost.** The sources' manifests are looked at twice.

**Tests.** `TablesTest.aStoredAnswerCanStillGetCodes`.
