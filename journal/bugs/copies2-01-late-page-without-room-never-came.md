# copies2/01: with the user's share full, a late page never came

**Found by** a model trying to break the fix for record/04.

**How it showed.** With `wait=60000` the page came in 18 s. The command line, which polls each second, had no row and no error after 70 s, and the query had started over 20 times.

**Cause.** A page tries the stored result, then computing the page, then the stored result again, and only that last failure turned sifting on. If storing outlasted a poll, the *first* try of the next poll collected its error and dropped it, and the last began anew.
Any other lasting failure to store was hidden in the same way. The fix's own test used a long wait.

**Fix.** The failure is kept with the query's paging state, and the last step uses it instead of storing again.

**Cost.** An old failure to store can be reported once more, as a retryable error.

**Test.** `ClusterResultSpaceTest.aLatePageOfASortedTableNeedsNoRoom` now also polls with no wait.
