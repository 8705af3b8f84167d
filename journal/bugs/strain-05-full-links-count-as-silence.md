# strain/05: workers behind full links were given up

**Found by** a model that sent 40 queries with long lists of ids over links of 4 Mbit/s.

**How it showed.** One query got `CHUNK_UNAVAILABLE` with all workers up, and 12 with two dead, from workers that were answering the others.

**Cause.** Three timers counted time behind other calls' bytes: a call's 5 s, a part's 10 s and a ping's 2 s. By the code, late pings could also record a live worker as dead.

**Fix.** Each runs only while nothing crosses the link: no new request, result or part. Repeated empty batches don't count, or a worker that can't hear would be waited for.
Two parts at a time go each way, since many would all end late together. A worker acknowledges a cancel, so that a run of cancelled requests shows too.
A worker that fails to send a batch now breaks its stream, since the silence of one call no longer ends it.

**Cost.** One small message for each cancel. The bound on parts was not timed. A link that takes over 5 s for one request of 256 KiB still counts as silent.

**Left.** Hedges still add bytes to full links: with 9,000 ids, four workers took as long as two. Admission doesn't see that backlog.

**Tests.** `FullLinkTest`. The script holds with 5,000 ids and with 9,000. The rule for pings and the broken stream have no test.
