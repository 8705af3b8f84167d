# answers/11: a number that was cut short made a line that isn't JSON

**Found by** a model testing the answers.

**How it showed.** With `whole=false`, a JSON number of 300 digits was written as `"value":777…`, without quotes.

**Cause.** A node's value took its kind from its JSON type, though its text had been cut and marked.

**Fix.** `NodeParts.valueKind` calls a cut number a string, for every format and for the column's type. Its `jsonType` is still `number`.

**Cost.** None.

**Test.** `ClusterResultsTest.aNumberThatIsCutShortIsStillJson`.
