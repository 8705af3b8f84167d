# record12/01: a second download of one result reported corruption

**Found by** a model that downloaded one result through two coordinators at once, with no fault.

**How it showed.** The second got the retryable `CORRUPT_RECORD` each time. Nothing was corrupt, and a retry worked.

**Cause.** [The fix](strain-06-two-coordinators-ran-one-query.md) that has one of two storings stand by. Once the rows were stored, that one ended with the answer in its ledger entry.
But a download drops that answer to spare the heap. The test had passed a whole entry.

**Fix.** It ends with an empty outcome, since a download reads only the stored rows. There is no cost.

**Test.** `RivalsTest.rowsThatTheFirstHasStoredAreNotStoredAgain` now passes the entry as a download does.
