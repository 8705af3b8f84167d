# k/30: an append that was tried twice counted as short of copies

**Found by** the model that wrote appends, and left as a known issue.

**Cause.** A try on another base leaves its manifest and chunks in the group's folder. A folder counts as a copy only if its digest is the group's, so all three counted as damaged until the healer had trimmed them.

**Fix.** `Finisher` lists an append's folders before the commit. If one has other files, the group is copied to a folder whose number follows from its own files.

**First try.** Only such a group got a generation above the spare folders' numbers. The simulation then found folders that were never deleted, where one try had moved and another had won. Every append's groups now start at that generation.

**What is left.** A compaction that is resumed by another plan leaves such files too, until the healer's next pass.

**Cost.** Three small calls for each group of an append.

**Test.** `SharedFilesTest.anAppendThatIsTriedOnTwoBases…`.
