# known/15: a message over the limit gets an error that invites retries (open)

**Found by** a model checking what the code assumes of its libraries (library-assumptions.md).

**How it shows.** A node takes a message of at most an eighth of its heap, and 256 MiB. A larger one, such as a very long list of documents, fails as the retryable `NODE_UNREACHABLE`, though no retry on that node can help.

**Cause.** `RpcErrors.fromStatus` takes every failure of the call itself for a node out of reach.

**Not fixed, and not tried.** Making the error final is a few lines, but it would stop clients from moving on to a coordinator with a larger heap, and a query's final error is recorded for its ID.
The fix is to send the list of documents in pages.

**Test.** `RpcServerTest.aReplyOverTheLimitIsNotWorthAnotherTry`, expected to fail. It lowers the limit for one call.
