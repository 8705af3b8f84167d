# libs/05, k/32: a broken read went on with a session token that had been replaced

**Found by** a model testing the use of libraries and outside services. k/32 was known.

**Symptom.** The operator renewed the token in time, a read broke, and the ingest ended with the final `SOURCE_REFUSED`. So it did for S3's `RequestTimeout`.

**Cause.** `PinnedStream` kept the client that it began with. Every 400 was final.

**Fix.** It reads the settings at each request. `ExpiredToken` and `RequestTimeout` are tried again, and end as the retryable `SOURCE_UNAVAILABLE`.

**Cost.** A small file is read at each request. A token that nobody renews is reported after the retries, not at once.
Of k/32 it remains that a compressed or CSV file starts again if its worker is lost, which costs only time.

**Tests.** `RemoteFilesTest.aBrokenReadGoesOnWithTheKeysOfNow` and `aStoresPassingRefusalIsTriedAgain`.
