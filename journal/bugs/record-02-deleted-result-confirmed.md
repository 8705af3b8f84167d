# A result that had been deleted elsewhere was confirmed as stored

`record/02`, found by a model checking a record of clients' requests.

**How it showed.** A result was stored through one coordinator and deleted through another. The first then described it as stored, with no file left, and after `rm` its rows were gone for good.

**Cause.** A coordinator trusted its cache of results for a minute.

**Fix.** It renews the lease of the result's files before it describes or serves a cached result, and stores the rows again if that has ended.

**Cost.** One catalog write for each request for a stored result's rows or pages.

**Test.** `ClusterResultRepairTest.oneThatWasDeletedElsewhereIsStoredAgainBeforeItIsConfirmed`.
