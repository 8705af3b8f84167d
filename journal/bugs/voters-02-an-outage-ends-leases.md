# record5/01: an outage ended leases if the same voter led afterwards

**Found by** a model checking a record of clients' requests against the promises.

**How it showed.** Nobody led for 70 s, and then the old leader was elected again. An export of a removed version broke off for good, and a complete upload got `UPLOAD_CLOSED`.

**Cause.** The catalog adds up the differences between stamps of one clock ID. The ID names a voter's boot and not its term, and the stamp was the process's monotonic clock.

**Fix.** Commands are stamped by `LeaseClock`, which runs only while the voter leads, and counts a pause of the process as a second. A clock ID for each term would have missed a leader that
is paused and keeps its term, as when all voters are. The state machine is unchanged, so old entries replay as they did.

**Cost.** None measured. The second or two until a leader without a majority steps down still count, and up to 9 s if its timeouts have stretched.

**Test.** `LeaseClockTest`.
