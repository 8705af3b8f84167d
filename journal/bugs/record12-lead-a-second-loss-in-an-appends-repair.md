# record12's lead: an append's repair could miss a second loss

**Found by** a model reading the code, and then shown in the simulation only.

**How it showed.** A coordinator can't reach one holder, and recruits another disk. A healer that sees all three copies undoes that. Another holder is then lost, and the append commits with two copies that the catalog counts.

**Cause.** The undoing was taken as proof of three copies for the rest of the repair. That came with [an earlier fix](leads-recovery-01-the-healer-undid-an-appends-repair.md).

**Fix.** The proof covers only the copies that were out of sight when the disk was recruited. If another goes missing, the group is repaired again.

**Left.** A holder that stays out of this coordinator's reach can fail after the healer saw it. The commit notices that only once the worker is called dead.

**Test.** `SharedFilesTest.norFromMendingALossThatCameAfterItLooked`. Counting files alone passed without the fix, so it counts the disks in the placement too.
