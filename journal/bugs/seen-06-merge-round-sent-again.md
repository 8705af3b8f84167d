# seen/06: after a worker is lost, the whole merge round is sent again (open)

**Found by** a model that killed workers during exchanges. In 4 of 5 trials every task of the merge round ran again.

**Cause.** Every partition needs a part of every holder's runs. So each one that isn't finished when a holder goes fails, and is sent again once the lost
runs are made again. Finished partitions aren't repeated, and a worker's later tasks fail at once without fetching. What is wasted is the merge in hand on each thread.

**Not fixed.** It would take tasks that wait for the new runs with what they have merged, or a second copy of every run. Neither was tried. Answers aren't affected.

**Test.** `CutOffWorkersTest.aDeadWorkerCostsNoOtherWorkersPartition`, which is expected to fail.
