# One full worker blocked every purge

**Found by** a tester (erase/02).

**How it showed.** With one of five workers full, a purge got `DISK_FULL` for as long as that lasted, and the value stayed.

**Cause.** A purge's rewrite is a conversion, which wants room on each disk that has an old chunk. That suits background work, which can wait.

**Fix.** A purge needs the room only on all workers together. Its chunks go round a full one, as an ingest's do.

**Test.** `ClusterPurgeFaultsTest.itGoesRoundAFullWorker`.

**Cost.** None.
