# appends/02, races/06: one restart gave a compaction up for good

**Found by** two models, testing appends and races. The next coordinator logged "is compacted, with 0 new chunks", and the waste stayed.

**Causes.** Whether appends had paused was in one coordinator's memory, so its successor chose the lowest aim. That was final only because a version could be compacted once. For the same reason a later `keep` freed nothing, and a version that had got a new manifest for converted chunks was never compacted.

**Fix.** A compaction that was begun keeps its full aim while its version is the latest. From format 6 a version can be compacted up to four times, under `UPLOADc4`, `UPLOADc4c4` and so on, so that any backup can still work out the names.

**What that showed.** Small test documents were now compacted twice in a row: closing gaps had left another segment over a quarter dead, and that waste used to stay. The plan now repeats until it leaves none. Our first version also adopted only one step of such a chain in each pass, and an existing test of restores caught that.

**Still open.** Appends that never pause are never compacted: the next append names the old chunks. That needs appends to wait, or to move onto a compaction that is under way. We didn't attempt it; `SharedFilesTest` has it as expected to fail.

**Cost.** A version may be written again more than once.

**Tests.** `SharedFilesTest.anInterruptedCompaction…` and `aCompactedVersionIsCompactedAgain…`. The fault checker was content with one compaction in a run (k/51). It now needs the last one that is due, and `spinecut check appends` measures the space of a randomly appended document.
