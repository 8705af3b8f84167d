# clients9/01: one worker that couldn't reach the store failed every fetch

**Found by** a model testing the clients and connectors.

**Symptom.** With one of four workers cut off from the store, a fetch ended as `SOURCE_UNAVAILABLE`. If that worker had the most cores, no fetch ever worked.

**Cause.** The listing asked the idlest worker, and left the next to the client's retry, by a counter that only broke ties and was each coordinator's own.

**Fix.** The listing tries up to four workers. The coordinator remembers for two minutes who was cut off.

At first reads shared that memory. A model testing the fix found access9/04: one dead server marked every worker, so a later fetch sent all its tries to the one that really was cut off. That part is undone, and each fetch's reads keep their own list, as before.

**Cost.** A store that is really down is reported after four tries of 20 s, not one.

**Test.** `CutOffWorkerTest`.
