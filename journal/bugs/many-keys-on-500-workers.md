# many keys: joins cost more for each GB on 500 workers (open)

**Found by** [the busy hour on 500 machines](../500-machines.md#the-busy-hour-on-500), where large joins took 12 times the task time for each GB that they took on 30.

**What can be counted on one host.** With 800 rows on each worker, a join of pairs has each of 30 workers make 19 calls, and each of 500 make 75. The bytes that each fetches grow only by a quarter.
The first factor fits the four times that those joins lost in their shuffles. It doesn't prove the cause, since that run has no profile.

**No fix was tried.** With [two hops](../../docs/internals/exchange.md#two-hops), a worker's calls grow with about the root of the number of workers. A third hop would trade calls for bytes, and only many machines can show whether that pays.

**Test.** `ManyWorkersTest.aJoinCostsEachOf500WorkersLittleMoreThanEachOf30` is expected to fail.
