# k/08: a voter that missed the second restore of a file undid it

**Found by** a model reading the code. A test then showed it.

**Cause.** Voters are restored one by one, so their IDs follow from the file. The one that was left had the longest log, and won.

**Fix.** A seat has the time of its restore. Until it has applied an entry, its voter has no election with one whose epoch is older. The new leader then dismisses that one.

**Cost.** A voter that is restored after the others have started can't vote until it has met a leader. It rests on the clocks, as a restore does.

**Test.** `BackupTest.aVoterThatMissedTheSecondRestoreOfAFileDoesNotUndoIt`.
