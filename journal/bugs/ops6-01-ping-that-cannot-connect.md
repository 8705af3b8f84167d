# ops6/01: beside a cut-off worker, downloads stalled other queries again

**Found by** a model trying to break the fix of [storage5/02](storage5-02-slow-link-counts-as-silence.md), which caused it.

**How it showed.** Another user's tiny query waited 14 to 17 s, where it had waited 3 to 4.

**Cause.** The ping's second connection couldn't be opened. After 5 s each ping failed at once, and any failure but a timeout counted as an answer. Our test's silent worker accepted connections, so it couldn't see that.

**Fix.** The ping waits for its connection, so a failure to connect ends as a timeout.

**Cost.** A worker that takes no new connections counts as silent, even while rows flow on the old one.

**Test.** `RemoteKeepingTest.aWorkerThatTakesNoNewConnectionIsSilent`.
