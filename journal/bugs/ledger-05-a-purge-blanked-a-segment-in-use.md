# A purge blanked the record of files in use

**Found by** a tester (ledger/05).

**How it showed.** An append, and an `rm --version` of the kept version, came between a purge's cut and its pass over the uploads. From then on every backup failed, and a lost copy was never made again.

**Cause.** The pass blanked every withdrawn version from before the cut. The blank names no manifest, and repair and backups find a segment's files only through that. The same test took the kept version from its readers once a retention had trimmed it.

**Fix.** A purge blanks only the versions that it erases, which nothing names after the cut. `BlankedSegments` mends what 0.6.0 has blanked: it finds the manifest in the segment's first group, by that group's digest, and describes it again.

**Test.** `PurgeTest.theKeptVersionKeepsItsRecord…` and `ClusterPurgeFaultsTest.aSegmentThatAnEarlierReleaseBlanked…`.

**Cost.** Each coordinator reads the record of each outlived ingest once.
