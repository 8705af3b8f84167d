# stress/07: many downloads at once ended workers and coordinators

**Found by** a model testing the limits.

**How it showed.** 250 downloads of one stored result ended three of four workers of 256 MB, by direct memory. 300 that nobody read ended a coordinator of 512 MB.

**Cause.** Nothing admitted downloads, and each had eight blocks in hand. A busy coordinator found its reads late, and sent each to all three copies.
Workers answered at once, and the replies waited in buffers that nothing counted.

**Fix.** There are three bounds.
- A coordinator's downloads share a quarter of its heap (`Readers`), and one that doesn't fit gets 429. One user gets three quarters of that.
  Only the first few read eight blocks ahead, and the others one. Pages wait their turn for an eighth of the heap, which slow clients can't occupy.
- A node has at most 8 MiB of reads under way at each worker. A read whose block came from elsewhere while it waited is not sent.
- A worker's unsent replies take at most an eighth of its heap. The second bound keeps one paused coordinator from holding all of that.

An export was admitted by the size of its chunks alone, so a small document let in any number. It now counts 4 MiB for its open tile too.

**Cost.** Downloads past the budget are refused, where some used to be served, and all but the first few are slower. What a block takes is an estimate. Not timed.

**Tests.** `ManyDownloadsTest` on real processes, and `ReadersTest`. The bounds on reads and replies have no test of their own.
