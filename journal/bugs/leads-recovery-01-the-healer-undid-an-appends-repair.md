# The healer undid the repair that an append waited for

**Found by** a model reading the code, as a lead. It was reproduced in the simulation.

**How it showed.** An append's coordinator can't reach one worker, which the healer's can. The append changed placements up to 96 times, and copied its base's files each time, until it won a race.

**Cause.** The append wants to see three copies, so it assigns a fourth disk. The healer sees three, and drops the fourth.

**Fix.** The healer drops a disk only if it saw three complete copies after it read the group. So the append takes that as its proof (`VersionFiles.Recruited`).

**A wrong guess.** Remembering each group's last state wasn't enough. A change that loses its race returns the healer's state, which hid the drop.

**Rejected.** Having the healer spare a fresh assignment. It would go on copying after every worker that comes back.

**Cost.** None. One copy is still made in vain.

**Test.** `SharedFilesTest.aHealerThatReachesEveryCopyDoesNotKeepAnAppendFromItsRepair`.
