# ci: an expected failure passed now and then

**Found by** CI, which refused a commit that had passed the same run an hour before. The end of its log had only the clients' tests, which had passed. The run's length put the failure in or before the module `query`, and one run of those modules on a busy host showed it.

**Cause.** `QuadraticWorkTest.soAreWordsBesideThePairsOfAJoin` measured allocation, and wasn't measuring its bug. Until the JIT has compiled a search, the Vector API boxes its vectors: the first run allocated 262 MB, and later ones 35. So the test failed as expected only if no earlier test in its JVM had searched much text, and Surefire deals the classes out as its JVMs come free.

The first guess was that a thread's buffers hid the copies. Measuring on a new thread changed nothing.

**Fix.** The test counts the bytes that the join sends: 166,407 with the test of words, and 13,646 without. `.ci/run` repeats Maven's failures at the end of its log.

**Cost.** None. Allocation is sound as an upper bound with a wide margin, but not as proof that work is large.

**A second test of that kind** failed once on a host with a load of 400. `ClusterExecutorTest.bundledTasksEachGetTheirOwnResultOnceThoughCopiesAreBad` had every result right, but wanted some task to have been retried or hedged. By reading, the scheduler counts a task that it moves from a worker that is merely behind as relieved, and the test left those out. It counts them now. Its case without hedges still needs a retry.
