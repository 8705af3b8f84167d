# load/03: one user's long lists of ids stalled everyone

**Found by** a model that sent 100 queries at once, each with 100,000 UUIDs.

**How it showed.** A bystander's trivial query waited 18, 28 and 36 s in three runs on six cores. The sender got `CATALOG_UNAVAILABLE` 30 to 97 times, and a voter's folder grew to 535 to 619 MB.

**Cause.** Admission counted queries and not bytes, so all were pinned at once, at 1.8 MB each, and every other entry waited behind them in the log.
Calls that were late were sent again. Each renewal logged the parameters again, and each change of an entry wrote them to the store again.

**Fix.**
- Bodies in hand and admitted queries each have a budget of bytes, and what doesn't fit gets 429 before it is parsed.
- A coordinator has 1 MiB of large pins under way, or one pin.
- From format 5 a renewal names the query by its fingerprint, and options of over 4 KiB lie in a table of their own. This needed no new command: an older voter takes such a pin for another query's, changes nothing, and is then sent the whole one.

The bystander then waited 2.1, 2.7 and 4.1 s at most, on nodes that had just started. All 100 were answered in 24 to 25 s, against 36 s or more, and the folder had 400 MB.
On four busy cores, before the bound on large pins, the wait was 5.8 s against the release's 20.5. The other changes were not timed apart.

**The quota.** Each voter keeps a query's parameters for 24 hours, since later pages need them. From format 6 a user may have 1 GiB of those over 4 KiB, and a new ID with more gets 429 `TOO_MANY_PARAMETERS`.
Expiring his oldest queries early would refuse nothing, but would break the promise that an answer is kept for a day.

**Left.** Each voter writes them twice, to its log and its store. A client's poll sends them again, and they are parsed again. Answers, of up to 1 MiB each, have no quota.

**Tests.** `ParameterQuotaTest`, `RenewalTest`, `IntakeTest.soAreTheBytesOfBodies`, and `AdmissionTest.largeQueriesAreBoundedByTheirBytesAndLeaveRoomForSmallOnes`.
