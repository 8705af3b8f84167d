# voters6/01: one flipped bit in a snapshot's manifest made its check spin for ever

**Found by** a model testing the fix for operator5/01.

**How it showed.** In the `MANIFEST` of the leader's snapshot, the last record's type was changed from 1 to 5. Another voter was then wiped and started. The leader's check
of the snapshot used a whole core and never ended, so the wiped voter never got one. The leader logged nothing and went on leading. A voter that was restarted on such a snapshot spun at its start, as it did before there was a check.

**Cause.** RocksDB 11.8.1 never returns from opening that folder. Type 5 belongs to recycled write-ahead logs. That its log reader meets such a record again and again without moving past it is an inference: only Java's
stack was read. `SnapshotsTest` flips the same bit in every byte, and not this one.

**Fix.** Before `RocksStore.verify` lets RocksDB open a snapshot, `RocksManifest` walks the manifest's records and refuses any type but 1 to 4. The snapshot then counts as damaged, like any other. Checksums and lengths are
still left to RocksDB. A deadline was not used: it could refuse a large, sound snapshot on a slow disk, and would leave the thread spinning.

**Cost.** Each check reads the manifest once more; this was not timed. The code now knows how RocksDB frames a manifest, so a version of RocksDB that adds a type would fail the tests until it is allowed.

**Tests.** `RocksManifestTest.aFlippedBitInARecordsTypeIsDamage` flips every bit of every type, in a child process with a time limit. `aSoundManifestPassesWhereverItsRecordsEnd` guards against refusing a sound one.
