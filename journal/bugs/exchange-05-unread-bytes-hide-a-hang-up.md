# leads-sched/01: unread bytes hid that a client had left

**Found by** a model reading the API's code.

**How it showed.** A removal without a ticket was carried out after its client had closed the connection, if more bytes followed the request than Jetty's buffer of 64 KiB holds.

**Cause.** `Requests.hasHungUp` read once, and the end of a connection lies behind all that is unread.

**Fix.** It reads until nothing is left. A client that has sent over 256 KiB more counts as gone, and gets the retryable `REQUEST_OVERTAKEN`.

**Test.** `ClusterAccessTest.aChangeWithoutATicketIsNotMadeOnceItsClientHasLeft`. With 30,000 bytes it passed before the fix, since the buffer took them all.
