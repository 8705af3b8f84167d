# upgrade/01: with a voter down, `--into` stored one member of a collection

**Found by** a model testing the upgrade from 0.3.0.

**How it showed.** One voter didn't come back, so the catalog stayed in format 4. `--into` over three documents exited 0 with 100 of 300 rows, or gave a 500. A plain query got `UNSUPPORTED`, which stayed its ID's answer.

**Cause.** Format 4 passes over the fields that name further documents, as its voters would. The client took a list of one version for the whole answer.

**Fix.** `QueryVersions.formatFor` says which format a request needs. The client asks it before sending, because the leader may be of the older release, and the leader asks it before the log. Both refuse with the retryable `OLDER_VOTERS`, so no ID is used up. The client also counts the versions that it gets back.

**Cost.** Queries on several documents wait for the fifth voter in format 4, which can't pin them. A coordinator asks for the format once.

**Test.** `ReadersTest.aFormatWithoutCollectionsRefusesThemAndUsesUpNoId`.
