# growth/01: a lost rack started a grouping over

**Found by** a model that killed one of three racks during a merge.

**Cause.** A partition could be merged on three workers, which were neighbours by name, and so in one rack.

**Fix.** The three are in different racks, and a third of the list apart. Taking just the next worker of another rack would have sent all of a lost rack's partitions to one worker. The distance also helps where racks have no labels. If all fit workers share a rack, the third choice is a spare in another.

**Test.** `ReducersTest.noPartitionHasAllItsChoicesInOneRack`, `aLostRacksPartitionsGoToAsManyWorkers`.
