# known/4: a long fault can end a query with the final `QUERY_EXPIRED` (open)

**Found by** the fault checker.

**How it shows.** An ID is pinned, its client is cut off for over ten minutes, and `rm` or retention takes the version meanwhile. The retry gets 410.

**Cause.** An ID has one version, and an unanswered one holds it for ten minutes after its last attempt.

**Why it is open.** Two fixes were weighed, and neither was built.
- Holding the version until the ID is answered or cancelled lets any abandoned query keep a removed document on disk, against *Removed files are freed*. A longer hold only moves the limit.
- Pinning an unanswered ID again, to the latest version, would help after retention but not after `rm`. Its 202 replies have named the first version, so it breaks *Once*. A recorded answer would also have to name its version, or a paused attempt could record the old one's.

**Test.** `QueryServiceTest.aFaultOfAnyLength…`, expected to fail.
