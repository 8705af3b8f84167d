# access9/01: a valid token got the 401 of a revoked one

**Found by** a model testing the fix of operator9/06, which caused it. A user's second token got `TOKEN_INVALID` for a `nest` that a revoked one began. A `nest` of one request was dropped if its token expired.

**Cause.** The token's error was recorded as the upload's refusal.

**Fix.** The refusal is `UPLOAD_CLOSED`, and a valid request that names no upload starts anew. Work without a key ends only at a revocation.

**Cost.** The work is done again.

**Test.** `LateDeletionsTest.workThatOutlastsItsRequestEndsWithItsToken`, which had required the 401. The expiry has no test.
