# catalog2/01: after a restore, every new UUID was refused for years

**Found by** a model trying to break the fix of [known/12](known-12-restore-rests-on-clocks.md), which caused it.

**How it showed.** Somebody had made IDs from hashes, or every clock had been a year ahead for two seconds. After a restore, `query` and `ingest` got `ID_PREDATES_RESTORE`.

**Cause.** To keep eight spans without dropping a time, gaps were closed, however long. One hash in 64 looks like a UUID of version 7, and among such times the gap that holds the present is soon the shortest. During a jump it counted as past, and so as free.

**Fix.** No gap of over a minute is closed. A span is dropped instead: the oldest if it is past, and else the one furthest ahead. Having clients retry with the prefix would leave released ones barred, and callers hold the ID for pages and cancels.

**Cost.** A dropped time was not barred, which reopened a part of known/12. That file has the rule that replaced dropping.

**Test.** `IdSpansTest.hashesThatLookLikeTimes…` and `aJumpOfEveryClock…`.
