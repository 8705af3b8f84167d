# voters7/01: the check of a sound snapshot could stop its voter

**Found by** a model reading [the fix of operator5/01](voters-01-a-damaged-snapshot-spreads.md), which caused it.

**How it showed.** With the hourly timer set to a millisecond, a follower that was sent snapshots called its own damaged at the second install, and stopped at the third. Once an hour that is rare. A process
without a free file descriptor also called a sound snapshot damaged, and the checks before a transfer and a backup share that code. Both were shown in tests, not on the released programs.

**Cause.** Every failure of the check counted as damage. Ratis installs a snapshot by replacing the folder of all of them, whatever is lent. The first such failure reopens the voter, and a second within ten minutes stops it.

**Fix.** `Snapshots` notes which snapshots are about to go, by an install or by age, before they do. A failed check of one of those means nothing. `RocksStore.verify` tells a shortage of descriptors or memory from damage.
Anything else is still damage, such as a missing file or a read error: a leader that can't read its snapshot must make way. The copy for a backup is now deleted if its check fails, and an unchecked exception no longer ends the hourly thread.
Interrupts were suspected too, but only a voter that is closing interrupts that thread.

**Left.** A shortage is known by the system's English words for it. Where those are translated, it counts as damage, as before. A shortage of memory was not tested.

**Cost.** A check that fails for a shortage is not repeated until the next hour. Ten installs under the millisecond timer then passed.

**Tests.** `DamagedSnapshotTest.aSnapshotThatAnInstallTakesAwayIsNotDamaged`, `SnapshotShortageTest` and `SnapshotsTest.aMissingFileIsDamageOnlyInASnapshotThatIsKept`.
