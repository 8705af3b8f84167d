# voters6/02: an empty voter whose disk fills at its first write didn't start

**Found by** a model trying to break [the fix of operator5/04](voters-03-no-restart-on-a-full-disk.md).

**How it showed.** With about 8 KiB free beyond RocksDB's library, a new voter waited, and exited once there was room. A restart gave `VOTER_FOLDER_UNUSABLE`. No data was lost.

**Cause.** Ratis renames an empty `raft-meta` into place, and `SpareMetadata` has no spare of a first one.

**Fix.** If that empty file is all that Ratis has written, with no log, list of voters or snapshot, `VoterFolder` deletes it, and Ratis formats the folder again.

The folder can't prove that the file never held a vote, since the spare lags. It need not: the voter keeps its ID and starts `recovering`, as on any old disk, and counts only once a leader admits it.
If the leader says that the ID has no seat, it draws a new one, as it always has.

**Cost.** None measured.

**Tests.** `VoterTest.soDoesAnEmptyVoter`. `aVoterThatHasLostItsTermNeverPassesForANewOne` checks that a folder with entries or a snapshot is still refused.
