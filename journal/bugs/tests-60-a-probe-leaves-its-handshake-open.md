# tests/60: a probe left its TLS handshake open, and a test failed now and then

**Found by** a model running the client's tests many times on busy cores.

**How it showed.** `BrokenRepliesTest.aHandshakeThatIsGivenUpIsClosed` failed in one run of four: the first connection was never closed.

**Cause.** The JDK doesn't close a socket whose handshake times out, so each probe of a paused coordinator over HTTPS left one open. The test looked only at the first connection, and took it for the request's. If loading TLS takes a new JVM over 300 ms, the first probe waits for that too, and the two connect in either order. The probe came first in 2 of 10 new JVMs, and its socket stayed open in all 10.

**Fix.** A probe that fails closes its connection.

**Cost.** None.

**Test.** The same test now requires both connections to be closed, and fails without the fix whichever comes first.
