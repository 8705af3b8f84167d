# projections/07: a large build found no room, and wasn't tried again

**Found by** the busy hour on 30 machines. After ten minutes a build failed with `NO_ROOM_FOR_RESULT` while the disks had 18 GB free, and stayed `pending`.

**Cause.** Its rows were one user's stored result: three copies of the runs and three of the table, within a quarter of each disk. After any fault a build rested four times as long as it had run.

**Fix.** [A build keeps one copy of its runs](../cheap-builds.md) and writes no table, in a share of its own. After a fault it waits 2 s, doubling, and the eighth in a row is listed with its reason.

**Tests.** `ResultSpaceTest.buildsHaveHalfOfWhatIsFreeAndAreNobodysResults`, `BuildQueueTest.aLongBuildThatMetAFaultRestsNoLongerThanAShortOne` and `ClusterProjectionsTest.aBuildKeepsOneCopyOfItsRowsAndBeginsAgainIfThatIsLost`.
