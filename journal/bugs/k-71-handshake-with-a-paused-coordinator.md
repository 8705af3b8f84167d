# k/71: an attempt that was given up waited for a day in its handshake

**Found by** a model reading the Java client.

**Cause.** `HttpURLConnection.disconnect` does nothing before the socket exists.

**Fix.** An attempt checks that it is wanted before it connects, and `abort` keeps closing until the connecting ends.

**Cost.** None.

**Test.** `BrokenRepliesTest.anAttemptThatIsGivenUpBeforeItConnectsWaitsForNoHandshake`. No test has the abort fall inside the making of the socket.
