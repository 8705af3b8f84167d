# connectors/03: a rerun after Ctrl-C got the earlier run's error

**Found by** a model testing the connectors. Within 30 s, on the same coordinator, the same ID got `UPLOAD_CLOSED`.

**Cause.** `Derivations` kept jobs by key, so a new run found the aborted one.

**Fix.** It keeps them by upload, and a new run begins another.

**Guessed wrongly.** The first plan gave an ended job's error only to requests that name its upload. But a program that polls as 0.4.0's manual says names none.
Its next poll after an abort would have restarted the work, and committed. So a request without the name is still taken for a poll, if one like it has asked about that job.
A rerun over plain HTTP should therefore call `/begin`; without it, it can still get the old error once.

**Cost.** None. If work fails after its ID was begun again, it is done once more, since the source may have been corrected in between.

**Test.** `LateDeletionsTest.aRerunOfWorkThatWasCalledOffDoesNotGetItsError`.
