# The API's certificate was never reloaded, and nothing warned of its end

**Found by** a model reading the code. A public authority's lasts 90 days, so every coordinator had to restart that often.

**Fix.** `ReloadingKey` reads the files every 5 s, and keeps the last good pair while they don't match, as between two copies. `status` then warns, and in the last 30 days too, or the last quarter of a shorter life.

**Limit.** `status` speaks for the coordinator that answers it.

**Tests.** `CertificatesTest.theApiTakesUpARenewedCertificateButNotHalfOfOne`, `aCertificateIsWarnedOfForItsLastThirtyDays`.
