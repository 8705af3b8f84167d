# known/15: a message over the limit got an error that invites retries

**Found by** a model checking what the code assumes of its libraries (library-assumptions.md).

**How it showed.** A node takes a message of at most an eighth of its heap, and 256 MiB. A larger one, such as a very long list of documents, failed as the retryable `NODE_UNREACHABLE`,
or after ten seconds of asking the leader again as `CATALOG_UNAVAILABLE`, though no retry on that node could help.

**Cause.** `RpcErrors.fromStatus` took every failure of the call itself for a node out of reach.

**Fix.** A request or a reply over the limit is `MESSAGE_TOO_LARGE`, which isn't retryable and says to give the node more heap. It is a 500, since a query's 400 would be recorded as the answer of its ID.

**Cost.** A client no longer moves on to a coordinator that may have a larger heap.

Sending the list of documents in pages was weighed and not built. By estimate, a coordinator's JSON for the list takes more heap for each document than the limit allows, so paging would only turn this error into a full heap.

**Tests.** `RpcServerTest.aReplyOverTheLimitIsNotWorthAnotherTry` and `norIsARequest`.
