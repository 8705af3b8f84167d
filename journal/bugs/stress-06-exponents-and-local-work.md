# stress/06 (b and c): a 500 for an exponent, and a retryable error for ever

**Found by** a model testing the limits.

**How it showed.** The parameter `1e-2147483648` got 500. A `replace` that makes 1.4 GB of text from a parameter got the retryable `OUT_OF_MEMORY` on an idle cluster, however often it was sent.

**Cause.** Jackson throws a plain `NumberFormatException` for a scale that overflows. And a coordinator blamed a query for its full heap only if the workers had sent it over 1 MiB.

**Fix.** The first is `TOO_MANY_DIGITS`. For the second, the coordinator also counts what the query's own thread allocated and asked for, as workers do.
It does so only while no other query runs there, since the error is final and the other might be what filled the heap.

**Cost.** Beside other queries the error is still the retryable one.

**Tests.** `ClusterResultsTest.aParameterWhoseExponentOverflowsIsRefused`, `ResultGuardTest.blamesAQueryThatFillsTheHeapWithoutTheWorkers`.
