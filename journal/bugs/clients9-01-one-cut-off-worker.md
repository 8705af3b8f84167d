# clients9/01: one worker that couldn't reach the store failed every fetch

**Found by** a model testing the clients and connectors.

**Symptom.** With one of four workers cut off from the store, a fetch ended as `SOURCE_UNAVAILABLE`. If that worker had the most cores, no fetch ever worked.

**Cause.** The listing asked the idlest worker, and left the next to the client's retry, by a counter that only broke ties and was each coordinator's own.

**Fix.** The listing tries up to four workers. The coordinator remembers for two minutes who was cut off, for listings and reads alike.

**Cost.** A store that is really down is reported after four tries of 20 s, not one.

**Test.** `CutOffWorkerTest`.
