# groups/04: a look-up table of few long keys was sent whole to every worker

**Found by** a model testing grouping on a cluster. `count(//x[@ref = //x/@id])` on 9,000 keys of 5,500 bytes ended in
`QUERY_OUT_OF_MEMORY`, and was answered once 100,000 short keys were added.

**Cause.** Only a table that had stayed on the workers could be too large to send, and a worker kept groups only past a number of
keys, or if one task's table was large. Many tasks with a few long keys each passed neither test.

**Fix.** In both places the size decides. A table over `broadcastBytes` is asked by partition wherever it is, and the coordinator then
sends each partition its part. A worker counts each 200 bytes of its merged groups as a key, so what comes to the coordinator has a bound in bytes.

**Cost.** Groups that take over 2 MB on a worker now take a round, even if they are fewer than 10,000.

**Tests.** `ExchangeLimitsTest.aFewLongKeysAreNotSentWhole` and `aFewLongKeysStayOnTheWorkers`.
