# known/15: a message over the limit got an error that invites retries

**Found by** a model checking what the code assumes of its libraries (library-assumptions.md).

**How it showed.** A node takes a message of at most an eighth of its heap, and 256 MiB. A larger one, such as a very long list of documents, failed as the retryable `NODE_UNREACHABLE`,
or after ten seconds of asking the leader again as `CATALOG_UNAVAILABLE`, though no retry on that node could help.

**Cause.** `RpcErrors.fromStatus` took every failure of the call itself for a node out of reach.

**Fix.** A request or a reply over the limit is `MESSAGE_TOO_LARGE`, which isn't retryable and says to give the node more heap. It is a 500, since a query's 400 would be recorded as the answer of its ID.

**Cost.** A client no longer moves on to a coordinator that may have a larger heap.

**The rest.** Lists of documents, versions and tokens now come in pages of 1,000 records, and a removal returns only numbers. An older voter ignores the request for a page, and sends all. A list of several pages is no longer one moment's.
Paging had been rejected because the list's JSON tree would fill the heap instead, so the coordinator now builds one document's tree at a time. It still holds the records and the reply's bytes.
The list of members grows only with the machines, and the feed of changes was paged already.

**Tests.** `RpcServerTest.aReplyOverTheLimitIsNotWorthAnotherTry` and `norIsARequest`. `LongListsTest`.
