# leads: a late `fetch/begin` lifted a refusal

**Found by** a model reading the code. A held-up copy of the refused fetch could then commit.

**Cause.** Any beginning counted as a new run.

**Fix.** One that a coordinator held up, or whose client has left, gets `REQUEST_OVERTAKEN`. One that a proxy holds back is clients/01.

**Cost.** A retry, if the coordinator has just stalled.

**Test.** `RepeatedFetchTest.butNotOneWhoseClientHasLeft`.
