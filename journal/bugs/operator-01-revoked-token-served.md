# operator/01 and history/02: a revoked token acted through a cut-off or paused coordinator

**Found by** two models, one testing the operator's tools and one checking histories of requests.

**How it showed.** Seven seconds after the revocation, it read an answer, removed a document and made an admin token.

**Cause.** The token was checked against a copy of any age. The design relied on the handler's own call to the catalog failing, but that call waits 10 s for it to come back.

**Fix.** Two, since reads send no command that could carry the token.
- A view that has not been refreshed for 0.6 s, counted from the refresh's *start*, looks each token up through the log. Status, metrics and `explain` still use the copy.
- Removals, retention, drains, `forget` and changes of tokens carry the token's ID, and the catalog checks it.

Refreshing first, as both reports suggested, is not enough: a paused node that led the catalog wakes as its own leader, and serves itself the old feed. So the first refresh after a gap also goes through the log.
Waiting look-ups now share a failure as they share a success. Otherwise each would have waited its own 10 s in turn.

**Cost.** While the catalog is away, `whoami` and polls of a running query wait for it too. A stale coordinator adds up to 50 ms to a request, and at most 20 log entries a second. The second check needs format 3.

**Test.** `CatalogViewTest.aViewThatHasNotBeenFollowed…`, `MandatesTest.aRevokedTokenChangesNothing`. The checker had let a coordinator serve a revoked token until it first refused it. It now also fails any use over 10 s after the revocation.
