# operator5/01 and 03: a damaged snapshot was used, and spread to every voter

**Found by** a model testing the operator's tools.

**How it showed.** One bit was flipped in a table of the leader's snapshot, and the five voters' disks were replaced one at a time, with a clean `status` after each. All five
then had the damaged file, and the first query that read it ended them (operator5/01). A voter with a flipped bit in its snapshot's `MANIFEST` started without the snapshot's data, counted as
sound, and stalled the catalog whenever it was elected (operator5/03).

**Cause.** Nothing read a snapshot through. Ratis takes its digests from the bytes that it sends, opening a store reads no data block, and an old table is linked from one snapshot to the next.
RocksDB takes a manifest's record that runs past the end of the file for a torn write, and opens what comes before it.

**Fix.** `RocksStore.verify` checks every block, and that the manifest lists as many tables as the folder has. It needs no stored digest, so it checks older releases' snapshots too. It runs at each start,
before a snapshot is sent, before a received one replaces the log, on the copy that a backup is read from, and every hour. A voter that finds damage of its own reopens its folder, and
if the snapshot fails again it stops and names the file. It does not discard its folder by itself: if an older release has already spread the damage, all five would.

**Cost.** Each of those reads the whole store: 30 ms for 47 MB in the page cache. A voter with a damaged block that nothing reads used to run on, and now stops until its folder is moved aside.

**Tests.** `DamagedSnapshotTest`, and `SnapshotsTest.aSnapshotWithAFlippedBitIsRefusedOrWhole`, which flips a bit in each byte of the manifest.
