# known/3: a heavy query starved beside short ones

**Found by** a model reading the journal and the manual against the brief. In one run of the fault checker at a load of 160 to 200, a grouping had no second page after three minutes, while short queries kept ending.

**Causes.** The guess had been that five coordinators' copies of the query got in each other's way. Workers serve the oldest copy first, so that costs little. There were four others.
1. A call with next to nothing left went first, however long another had waited. A stream of those stopped a heavy query altogether.
2. A user over his allowance kept a tenth to a fortieth of a worker, beside enough users who weren't.
3. The extra thread takes only calls that aren't known to be long, and a new call never is. On starved cores every task is long, so new calls handed the threads to each other and none came free.
4. A later page isn't in the ledger, and its coordinator forgot it as it ended. If no request was waiting there at that moment, the next poll started it over. With `wait=0` it never came, even on an idle cluster. A final error of a page or of storing rows was dropped likewise.

**Fix.** Once others have passed the oldest call for a second, `TaskQueue` gives it a fifth of the worker, on the extra thread if need be. A later page or its error waits a minute to be collected; such pages take at most a 32nd of the heap.

**What failed first.** The owed turns were charged to their user, whose short queries then waited until his heavy one ended. And the first fix passed its simulation but changed nothing on real processes, which is how the third cause was found.

| Four workers and five voters on three cores, one run each | Released | First fix | Now |
|---|---|---|---|
| the heavy query alone | 6 s | 5 s | 5 s |
| beside 30 clients of its own user | 47 s | 55 s | 28 s |
| beside 30 clients with 96 users | 55 s | over 70 s | 21 s |
| a last page, polled every 2 s with `wait=0` | none in 15 polls | the second poll | |

**Cost.** While a worker is saturated and a heavy query waits, the short ones get four fifths of it. The checker's seed was not run again at its load.

**Tests.** `SchedulerTest.aHeavyQueryGetsAFifthBesideShortOnesThatNeverLetUp`, `PolledPageTest`.
