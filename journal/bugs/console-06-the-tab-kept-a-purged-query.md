# The console kept a purged query's text

**Found by** a tester, on 0.6.0. After a purge and a reload, the form still showed the erased text and parameters.

**Cause.** The tab's storage kept whatever the form last held, also once the ledger had it.

**Fix.** It keeps only the ID of a recorded query, and asks the ledger for the text. A text that was never recorded is the user's draft, and stays.

| Fixed with it | Cause |
|---|---|
| After a reload, Run on a query with `has-position` read the latest version, and so another node | Only the history's path chose the version |
| The history overwrote parameters that weren't run | A draft was set aside only if its text differed |
| The card of projections went stale | It stopped asking once none was pending |

**Still open.** The link to another coordinator drops the draft, a far page shows no progress, an expired token can leave a false `NO_SUCH_QUERY`, and Explain plans for the latest version.

**Tests.** Four in `console.test.js`.
