# known/8: a crash can cost as much as a full rerun (partly open)

**Found by** a model reading the journal and the manual against the brief.

| Case | State |
|---|---|
| 8a: a kill in a merge seemed to double a query's time | On 400,000 keys and four workers, five kills each, the query took 1.0 to 1.3 times as long in the release and 1.1 to 1.6 with seen/06 fixed, on a busy host. It read 13 to 23% of the chunks again. The 20 GB were not run again |
| 8b: a lost worker's tasks of an earlier superstep run again | By design: that is its own share, and copying runs would send every group twice. Slow workers (record/01) and broken connections (exchange/03) are now taken for lost less often. Twelve losses in a round still start the query over |
| 8c: a sorted result's unmerged runs | Fixed with stored results: they are on three machines |
| 8d: a coordinator's death starts its query over | **Open.** The solved skeleton and the receipts are only in its heap, and saving them would add a durable write to each superstep. Not attempted |
| 8e: a hedge spoils a merged batch; bad copies of three chunks in a bundle | Left: the first costs a batch, and the second takes corrupt copies on three machines, which is past the budget |
| Two workers' connections break in turn under one task of an exchange | **Open.** That counts as two deaths, and a guarded task can't fetch, so the query gets `CHUNK_UNAVAILABLE` and starts over. Seen in 4 of 555 queries under constant resets. A worker that answers with its old boot has not died, and should be taken off the count |
| All but one worker are avoided, and that one's connection breaks | **Open.** A partition then has no other choice, with the same result. Seen once in those 555 |

**Tests,** all expected to fail: `ClusterExchangeTest.aCoordinatorThatDiesCostsNoFinishedPass`, `SchedulerTest.aTaskIsNotSuspectIfOneOfItsTwoLostWorkersStillAnswers`
and `ReducersTest.aPartitionKeepsAnotherChoiceWhenAllButOneAreAvoided`.
