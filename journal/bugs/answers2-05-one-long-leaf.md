# answers2/05: one leaf of over 256 KiB failed the CSV of a list of nodes

**Found by** a model testing answers.

**Cause.** The manual disagreed with itself. The API's page says that `whole=true` gives `STRING_TOO_LONG` there, and the command line's could be read as saying that such a leaf is cut.

**Outcome.** The code is unchanged, since a file of rows that cut a value would lose data in silence. The command line's page now states the error.
