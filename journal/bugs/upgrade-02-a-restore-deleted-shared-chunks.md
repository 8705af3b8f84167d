# upgrade/02: a restored catalog deleted chunks that newer versions share

**Found by** a model testing restores. It restored an older backup, and half a minute later a newer one. The versions between them could never be read again, though no disk had failed and nothing had been removed.

**Cause.** "Files that the catalog knows nothing about are kept" was enough while each version had its own files. An append's chunks are mostly in older segments, which the restored catalog does know. It compacted its latest version, found no other user of the old segment, and had it deleted.

**Rejected.** Only not compacting restored versions. An adoption must switch, and the manual itself tells the operator to `rm` and `keep` again after a restore. Each of those frees the same segments. Keeping every segment from before a restore for good would break "Removed files are freed".

**Fix.** `UnplacedFiles` reads the manifests of the uploads that a restored catalog doesn't know, and the sweeper keeps each segment that one names. While three machines haven't said what they hold, or such a manifest can't be read, it keeps everything from before the restore.
Workers that the backup lacks can't be asked until they register. So no compaction of a restored version begins until its retention is set again.

For an `rm` or a `keep` before those workers have started, see [restores](restores-workers-and-drains-after-the-backup.md).

**Cost.** Space, until the operator deletes the forgotten folders. The healer of a restored cluster lists each such folder once.

**Tests.** `RestoredCatalogTest.itDeletesNothingThatAForgottenVersionShares` and the two after it. `SharingSchedule` plays random appends, compactions, conversions, removals, drains, backups and restores of any backup. It fails without this fix too.
