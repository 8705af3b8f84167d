# Two listings of an object store that failed badly

Both were found by checking our code against the AWS SDK's docs, and shown on a mock.

- One key with a control character made the XML of its whole page unreadable, so any glob under that prefix got the retryable `SOURCE_UNAVAILABLE` for ever. Listings now ask for keys in URL encoding, which the SDK undoes.
- An object without an ETag gave `INTERNAL`. It now gets the `BAD_SOURCE` that the manual promises.

`ListingTest` has both.
