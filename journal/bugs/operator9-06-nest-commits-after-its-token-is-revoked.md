# operator9/06: a `nest` committed after its token was revoked

**Found by** a model testing the operator's tools. The client's next poll got 401, and so did its abort. The work went on, and under `keep 1` replaced a version that the admin had stored since.

**Cause.** A derivation runs between requests, and only requests had their token checked.

**Fix.** A job keeps the check of the last request that asked about it. It runs at each renewal, and again after sealing, with a fresh view, just before the commit.
A failure aborts the upload. The catalog doesn't check the commit itself, so a coordinator that is paused exactly in between still commits, as a running request may.

**Cost.** One more read of the catalog for each derivation.

**Test.** `LateDeletionsTest.workThatOutlastsItsRequestEndsWithItsToken`.
