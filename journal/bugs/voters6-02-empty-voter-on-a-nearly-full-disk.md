# voters6/02: an empty voter whose disk fills at its first write doesn't start (open)

**Found by** a model trying to break [the fix of operator5/04](voters-03-no-restart-on-a-full-disk.md).

**How it shows.** With about 8 KiB free beyond RocksDB's library, a new voter waits, and exits once there is room. A restart gives `VOTER_FOLDER_UNUSABLE`. No data is lost, and moving the folder aside, as the message says, mends it.

**Cause.** Ratis renames an empty `raft-meta` into place, and `SpareMetadata` has no spare of a first one.

**Not fixed,** and not tried, for want of time. A fix must tell such a folder from one that has lost a vote.

**Test.** `VoterTest.soDoesAnEmptyVoter` is expected to fail.
