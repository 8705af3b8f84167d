# A purge failed in a large document, or a large cluster

**Found by** testers (erase/01, limits/04).

**How it showed.** The final `TOO_LARGE`: beyond 37,600 chunks after all were rewritten, and beyond 92,500 versions in the cluster for any document.

**Cause.** Each new chunk had a placement group of its own, and the switch is one command. And the purge asked for the state of every upload on every worker at once.

**Fix.** A rewrite or a compaction has at most 4,096 groups, which further chunks join in turn. Grouping by disks would keep each chunk on its workers, but has no bound, and a restore must derive the groups from the manifest. The purge asks only about uploads without a placement, in pages.

**Test.** `ConversionGroupsTest`, and the testers' scripts.

**Cost.** Beyond 4,096 chunks, a rewrite reads most of them from other workers.
