# races/03: `--as-of` failed beside `keep`, and gave answers of other times

**Found by** a model testing races. The two wrong answers were found by reading.

**How it showed.** Beside appends with `keep 1`, 8 of 20 runs got `NO_SUCH_VERSION`, and a rerun under one ID got `QUERY_ID_CONFLICT`. Also, `doc()` and `collection()` were read as of today. And if the version of that time had been removed, an older one answered in silence.

**Cause.** The command line listed the kept versions of one document, and then asked for a number.

**Fix.** The time goes with the request, as `asOf`, and the pin resolves every document by it. For that the catalog notes each change of a document's latest version (`PastVersions`). If the version of that time is gone, also that of a collection's member, the query is refused.

The engine takes the last version that it is given of a name for the latest. So a query that reads a document as of a time, and also a later version of it by number, is refused too.

**Cost.** A small record for each commit, kept for ever. The raise to format 6 reads all uploads once. Earlier formats kept no time of a removal, so a version that was removed then counts as the latest until the next commit or the raise. Until the raise, `--as-of` gets the retryable `OLDER_VOTERS`.

**Tests.** `ReadersTest.aTimeHoldsForEveryDocumentAndNeverSkipsWhatIsRemoved` and `DataModelTest.aQueryFindsAVersionByItsTime`.
