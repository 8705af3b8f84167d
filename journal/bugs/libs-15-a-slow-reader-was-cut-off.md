# libs/15, libs/17: exports that were being read were cut off as idle

**Found by** a model reading Jetty's source.

**Cause.** Linux calls a socket writable only once a third of its buffer is free, and that grows to 4 MB. So a reader of 5 KB/s looked idle for two minutes (15). At the bound on connections Jetty shortened every timeout to 5 s, and one of 100 KB/s did too (17).

**Fix.** When the timeout ends, the waiting write is tried once more, since a write needs only some room. A connection with a request in hand keeps the long timeout. At most half of the connections can have one.

**Not chosen.** A small send buffer would have slowed every download on a long link.

**Cost.** A reader that stops may be kept for two timeouts.

**Tests.** `BoundedConnectorTest.aSlowReaderIsKeptAndOneThatStopsIsNot`, `roomIsNotMadeAtTheCostOfADownload`.
