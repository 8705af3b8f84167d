# k/74: an abandoned query keeps a trimmed version for a week

**Open. Found by** models that read the ledger, and twice saw removed files stay.

**How it shows.** A query passes its deadline and isn't cancelled. Its version's files outlast `keep` for a week.

**Cause.** An ID has one version, and stays answerable for a week. So the ledger renews its hold against retention, though not against `rm`.

**Why it stays.** A shorter hold would turn a long fault into the final `QUERY_EXPIRED`. The ledger can't tell a client that is cut off from one that has left, and `DEADLINE_EXCEEDED` promises that a retry can succeed.

Any bound has this fault. A client that returns a moment after it sends exactly what one that returns a moment before does, so the bound is also the longest fault that a query survives ([known/4](known-04-long-fault-expires-a-query.md)). `rm` and a cancel free the files sooner.

**Fixed where the client knows.** Python cancels a query that timed out under an ID of its own making (`test_holds.py`). It is the only bundled client with a timeout. A storing that keeps failing holds its version only while its client retries. Polling a committed upload delays `rm` because each reply says that the version is stored, which [must overtake earlier removals](record2-01-late-rm-deletes-a-reacknowledged-version.md). Nothing was tried for either.

**Test.** `ReadersTest.anAbandonedQueryLetsGoOfATrimmedVersionWithinADay`, which is expected to fail.
