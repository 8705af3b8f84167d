# seen/01: an `rm` that had exited 75 deleted a later document

**Found by** a model testing the clients.

**How it showed.** `rm` gave up on a paused coordinator. It was run again, and a new version was acknowledged. Then the coordinator woke, and removed that.

**Cause.** Sending a request only once leaves its outcome open, and nothing could close it.

**Fix.** The condition in the ticket of [clients/01](clients-01-late-keep-deletes-versions.md): any later version, retention or removal voids it.

A plain `curl` has no ticket, and a woken coordinator can't tell how long a request lay in its socket. It can tell that it was paused. `Arrivals` notes the view's position five times a second, but not for 2 s after a gap
of over 2 s. A request that may be older than 2 s is checked against the last position before it can have come. A younger one is tried again on the coordinator, so that it never sees a conflict.
Looking for the closed connection instead would leave the time between that look and the command.

**Cost.** A request without a ticket gets a retryable 503 if it comes within 2 s after a pause, or waits 2 s for the catalog, and its document has changed meanwhile. One that the network or a proxy holds back is still not recognized. It holds from catalog format 3, so not while a voter runs an earlier release.

**Test.** `MandatesTest.aRemovalThatWasGivenUp…`, `ArrivalsTest`.
