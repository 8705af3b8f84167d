# operator/06 and stress/03: two revocations at once left no admin token

**Found by** two models, one testing the operator's tools and one the limits.

**How it showed.** Both got 200.

**Cause.** The coordinator counted in one command, and revoked in another. `forget` checked for copies in the same way.

**Fix.** The state machine makes both checks. It looks for the last admin before it looks at the caller's token, so that the loser of the race gets 409 and not 401. Before format 3 the coordinator still checks, with the same code.

**Cost.** It holds from catalog format 3, so not while a voter runs an earlier release. Without that gate, a replay would bring a revoked token back.

**Test.** `MandatesTest.theLastAdminTokenStays` and `onlyARetiredWorker…`.
