# clients/02: an export hung for ever on a silent coordinator

**Found by** a model testing the clients.

**How it showed.** With its coordinator paused after the first megabyte, `spinecut export` neither went on nor failed.

**Cause.** The transport probed a late coordinator only until the reply began, and then handed out the bare socket stream, which has no timeout.

**Fix.** `WatchedStream` probes while a read is late, and throws after 10 s without a sign of life, or 45 s without a byte. `ResumingStream` then goes on elsewhere, and now closes the reply that it leaves.

Both of the report's suggestions were dropped, from what we know of `HttpURLConnection`: a read timeout leaves a chunked stream in an error state, so the wait can't go on after a good probe,
and `disconnect` waits for the read that it is meant to end. So a second thread reads ahead, and is left behind.

**Cost.** One more copy of an export's bytes, and a thread while it runs.

**Test.** `BrokenRepliesTest.aConnectionThatIsLostWithoutAResetIsLeft`.
