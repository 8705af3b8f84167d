# exchange/03: one reset connection counted as a lost holder

**Found by** a model that reset two workers' connections at random. Of 819 runs, 5 with many supersteps had no reply in 25 s.

**Cause.** A fetch that broke off was reported at once. Its reader was then passed over, or its holder given up, for the rest of the query, and rounds were sent again and again.

**Fix.** A fetch is made up to three times. A dead holder refuses each at once, and a silent one is still judged by pings.

**Measured** with 2.5% of those workers' packets reset, one run each: 24 of 279 queries repeated three or more supersteps before, and 8 of 276 after. No answer differed.
Neither run had a query without a reply, and an earlier one had 1 in 381, so that symptom is not shown to be gone. What resets still cost is in known/8.

**Test.** `SentFetchTest.aCallThatBreaksOffIsMadeAgainFromItsStart`.
