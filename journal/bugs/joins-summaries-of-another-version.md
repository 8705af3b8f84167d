# One query on two versions used the other's tile summaries

**Seen:** by reading the code, while making one query read two versions. A test then gave 330,503,808 for 330,011,650.

**Cause:** a worker keeps each pass's tile summaries for the next, by the recipe's bytes and the chunk. Since appends, two versions share chunks, and the same text has the same recipe on both.
A later pass's summaries depend on the boundaries, which differ. So if two such queries ran at once, one could go on from the other's summaries. No release has appends.

**Fix:** the recipe's bytes have a random number for the layout. Within one query, summaries are kept by document too.

**Test:** `AppendTest.oneQueryOnTwoVersionsAtOnceKeepsTheirSummariesApart`, which fails without the fix.
