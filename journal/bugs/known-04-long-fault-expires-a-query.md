# known/4: a long fault ended a query with the final `QUERY_EXPIRED`

**Found by** the fault checker.

**How it showed.** An ID is pinned, its client is cut off for over ten minutes, and `rm` or retention takes the version meanwhile. The retry got 410.

**Cause.** An ID has one version, and an unanswered one held it for ten minutes after its last attempt.

**Fix.** The two ways to lose a version differ. After `rm`, a query that came a moment later would get a final error too, and the user wants the files gone. After retention the document is still there,
and no order of the requests explains an error. So when a hold runs out, the ledger renews it unless a user has removed the version or the document. It also moves the hold to converted files, so that a conversion still ends.
A document now remembers the last number from before it was emptied. Without that, `rm` and a new ingest made a trimmed version look merely trimmed again.

Pinning the ID again, to the latest version, would cost no disk. But its 202 replies have named the first version, so it breaks *Once*.

**Cost.** An ID that is neither answered nor cancelled keeps one version from retention for a week, which is how long its text is kept. `rm` of the document frees it within ten minutes. It holds from catalog format 3.

**After a week** the ID ended even if its version was still there. It is now dormant: it has lost its text and its hold, but a retry brings the text, and goes on with the same version. Once a read or a cancel has been told that it expired, that is final.
The test is `LedgerTest.anUnansweredIdIsTakenUp…`.

**What remains is necessary.** An ID has one version, so it can't be answered once that version's files are gone. No server can tell a client that is cut off from one that has left for good. So either an abandoned ID keeps a removed version
on disk for ever, against the promise that its files go, or some fault is long enough to end the ID. The manual gives the bounds: ten minutes after `rm`, and a week after retention.

A coordinator could answer an unattended ID before its files go. That wasn't built. It would help only where the query can end within those ten minutes, so not in a long outage or after a timeout, and it would run again a query that has crashed a worker.

**The same mistake elsewhere.** An export, a later page and a run that stores a result renew their hold by the version's name, which fails once it is removed. So retention ended a running page at its next renewal,
and a long export a minute later. A hold that names its files is now renewed for as long as those exist.

**Test.** `QueryServiceTest.aFaultOfAnyLength…`, and four in `LedgerTest`. The checker had stopped abandoning IDs when the hold grew to ten minutes. `check abandoned` waits that out, and checks both that the one query is answered and that the other's files go.
`QueryServiceTest.aLongFault…` shows what remains after `rm`, and is expected to fail.
