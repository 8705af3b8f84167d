# answers2/03: a row of 1 MB failed its query if it came first

**Found by** a model testing answers.

**How it showed.** `//img/string(@src)` got a final `ANSWER_TOO_LARGE`, though the same rows in reverse could be downloaded. So did any page that started at such a row.

**Cause.** The ledger holds 768 KiB, and a page had to have a row.

**Fix.** The recorded page may have none. Any other page needs no ledger, and takes one row of up to 8 MiB of JSON, so clients that page go on unchanged.
A request for the very page that was recorded empty is computed too: the Python client would else have asked for it for ever.

**Cost.** A first page can be empty while `total` isn't 0.

**Test.** `ClusterResultsTest.aFirstRowThatIsTooLargeForTheLedgerComesByItself`.
