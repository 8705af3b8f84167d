# clients/09: the ingest of a slow pipe gave up on a healthy cluster

**Found by** a model testing the clients.

**Symptom.** A producer that pauses three times for 125 s: exit 75, and nothing stored.

**Cause.** A coordinator closes a request that is idle for 120 s. The client's patience started afresh only when the saved position had moved, which takes a whole slice.
So the second such close within one slice came over 30 s after the first, and was final.

**Fix.** `Retries` also starts afresh if most of the time since the last failure went in waiting for the stream. A compressed stream, which goes in one `PUT`, uses the same rule.

Merely subtracting the waiting was the first idea. But each break costs a quarter of a second, and a producer of 100 bytes a second has dozens of breaks in a slice.
Time spent reading a *file* doesn't count: a retry that must unpack for longer than the idle limit to reach its offset would then go on for ever.

**Cost.** While a pipe trickles, a cluster that keeps refusing it with a retryable error is tried until the pipe ends or has 64 MiB unsaved.

**Test.** `UploaderTest.waitingForAStreamCostsNoPatience`.
