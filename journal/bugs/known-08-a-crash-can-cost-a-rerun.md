# known/8: a crash can cost as much as a full rerun (fixed for workers)

**Found by** a model reading the journal and the manual against the brief.

| Case | State |
|---|---|
| 8a: a kill in a merge seemed to double a query's time | On 400,000 keys and four workers, five kills each, the query took 1.0 to 1.3 times as long in the release and 1.1 to 1.6 with seen/06 fixed, on a busy host. It read 13 to 23% of the chunks again. The 20 GB were not run again |
| 8b: a lost worker's tasks of an earlier superstep run again | By design: that is its own share, and copying runs would send every group twice. Slow workers (record/01) and broken connections (exchange/03) are now taken for lost less often. Twelve losses in a round still start the query over |
| 8c: a sorted result's unmerged runs | Fixed with stored results: they are on three machines |
| 8d: a coordinator's death starts its query over | **Left, and it breaks no promise.** The brief forbids a full rerun for "a worker crash or a straggler ..., or a speculative retry", and says of crashes in general that "queries may be delayed or refused with a retryable error". Another coordinator adopts the pinned version, and the ID has one answer. Saving the skeleton and receipts would add a durable write to each superstep |
| 8e: a hedge spoils a merged batch; bad copies of three chunks in a bundle | Left: the first costs a batch, and the second takes corrupt copies on three machines, which is past the budget |
| Connections break in turn under one task | **Fixed.** A break counted as a death, and ruled its copy out for the superstep. Now a worker that answers a ping with its old boot is taken off the count. If no copy is left, the superstep waits up to 3 s for such an answer, and then sends only its unfinished tasks again |
| All but one worker are avoided, and that one fails | **Fixed.** The avoided workers are now a partition's last choices |

**Measured** on four workers in one process, shutting one connection to a worker every 30 ms for 20 s: 3 of 138 queries of two exchanges were refused before, and 0 of 159 after.
With one every 5 ms, handshakes break too, and 6 of 16 still got `CHUNK_UNAVAILABLE`. Each had its reply within 10 s, and no answer differed.

**Cost.** Where all of a chunk's workers have just died, the refusal comes up to 3 s later.

**Tests.** `SchedulerTest.aTaskIsNotSuspectIfOneOfItsTwoLostWorkersStillAnswers`, `ReducersTest.aPartitionKeepsAnotherChoiceWhenAllButOneAreAvoided`, and `ClusterExecutorTest.connectionsThatBreakOnEveryCopyCostOnlyTheUnfinishedTasks`.
`ClusterExchangeTest.aCoordinatorThatDiesCostsNoFinishedPass` is still expected to fail.

## What going on after a coordinator's loss would take

It isn't built. Workers keep runs for 20 s after the last word of their coordinator, which is long enough. But a second coordinator can't use them:

| It lacks | Because |
|---|---|
| which attempt's runs counted, and the groups that tasks returned inline | only the first coordinator saw the outputs. Runs alone aren't the pass's whole result |
| a way to know that its pass is the same pass | the shared bytes have a random exchange ID, a random number for the layout, and a patience that follows the clock |
| the same later passes | partitions follow the workers that are fit just then, and a query may start again under another plan, or on a projection that has since been built |

The way that looks safe: send each finished pass's outputs to the query's home, keyed by a digest of the pass without those fields, and have the next coordinator replay only exact matches, under the first one's exchange ID.
That adds a message of up to 128 MB to each pass with many groups, to save a rerun when a coordinator dies. Projections now take the exchange out of most such queries, so measure how many long ones are left first.
