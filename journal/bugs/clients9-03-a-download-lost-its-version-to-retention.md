# clients9/03: a download of the latest version got `NO_SUCH_VERSION` beside `keep 1`

**Found by** a model testing the clients.

**How it showed.** Python's `frame` failed for good if an ingest landed between its two requests. Only quick queries did.

**Cause.** With `store=true`, a quick or reused answer is recorded without its rows. The record frees the version, and the request for the rows looked it up by number.

**Fix.** Such a query holds its versions for 30 s more. During that hold, a later page or a storing finds them though retention has removed one. A user's removal still wins.

The first try let any hold count. An existing test caught that: each page would have renewed the hold, and kept a trimmed version readable for a day.

Always storing the rows at once is simpler. But the command line announces rows that it seldom fetches, and each small result would then stay in the catalog for an hour.

**Cost.** One more entry of the log for a table with `store=true`, and its removed version is freed up to 30 s later. The look-up needs format 6.

**Test.** `ClusterReadersTest.rowsThatWereAnnouncedOutlastRetentionButNotARemoval`.
