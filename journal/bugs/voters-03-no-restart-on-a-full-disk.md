# operator5/04: a catalog node could not restart on a full disk

**Found by** a model testing the operator's tools.

**How it showed.** A running voter on a full disk waits for room, and its node serves the API. Restarted there, it exited with `VOTER_FOLDER_UNUSABLE`, and the advice to move its folder aside.

**Cause.** Each start unpacks RocksDB's library, of 17 MB, and builds a working store. Only a voter that had once started knew how to wait. The fix of storage/10 covered workers alone.

**Fix.** Starting and reopening share `Voter.open`. If that fails on a full disk, the voter is `unreachable` until there is room, and then tries again.

**Cost.** A folder that is both damaged and full is reported as damaged only once there is room.

**Test.** `VoterHealthTest.aVoterThatStartsOnAFullDiskWaitsForRoom`, with a planted failure and a planted reading of the free space, since a real full disk needs root.
