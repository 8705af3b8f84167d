# access9/01: a valid token gets the 401 of a revoked one (open)

**Found by** a model testing the fix of operator9/06, which caused it.

**Symptom.** Over HTTP, a user's second token gets `TOKEN_INVALID` when it goes on with a `nest` that a revoked one began. A `nest` of one request is dropped if its token expires while it runs.

**Cause.** `Assembly.renew` stops the job with the token's error, which is recorded as the upload's refusal.

**Not fixed,** and it has no test. The first fix stays, since its bug could delete a newer version. To try: stop the job for a retryable reason, and not while its request waits.
