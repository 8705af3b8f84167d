# leads-clients/08: a stuck TLS handshake kept a thread and a socket

**Found by** a model reading the Java client.

**Cause.** An attempt that was given up was closed only once it was connected, which over HTTPS includes the handshake. With a paused coordinator it waited for up to a day.

**Fix.** It is closed in any state.

**Cost.** None.

**Test.** `BrokenRepliesTest.aHandshakeThatIsGivenUpIsClosed`.
