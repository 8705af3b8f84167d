# exchange/02: a holder whose reads hung could hold a query until its timeout

**Found by** a model reading the exchange for ways to break it. It was not run on a cluster: freezing a file system blocks only writes.

**Cause.** A fetch has no deadline, since a busy holder may take any time, and pings are answered by the network's thread whatever the disk does.

**Fix.** The holder watches its own serving threads. A read that has used no processor time at five looks, a second apart, is answered with `INPUT_LOST`, and so are those in line if every thread hangs.
The driver then makes those runs elsewhere. A deadline at the reader was rejected: it can't tell a long line from a hang, and each false loss adds work to a cluster that is already behind.

**Not covered.** A thread that hangs in a page fault in Java code also holds up the next collection. The worker then falls silent, which the pings notice.

**Test.** `ServingThreadsTest`.
