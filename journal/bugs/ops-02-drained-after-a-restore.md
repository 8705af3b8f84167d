# operator4/04: after a restore, a worker with a needed copy was called drained

**Found by** a model testing the operator's tools.

**How it showed.** A chunk moved to a worker after a backup in which that worker was draining. After the restore, `drain --wait` said `drained` and `forget` took the worker, though only two others had the chunk.

**Cause.** For chunks, both looked only at the catalog's placements, which a restore takes back in time.

**Fix.** `StrayCopies` lists the disk of each draining worker that no placement names. If it has part of a group, three complete copies of that group must be in sight on workers that stay. The placement's own count won't do, since it may name copies that are gone too. A worker that has never answered under this drain is called drained only while no chunk is short. `forget` looks for itself unless the drain is known to have ended.
Waiting for the disk to be empty was considered. The healer never deletes a holding that is newer than its placement, so that drain would not end.

**Cost.** A drain ends up to a second later. Each coordinator lists a drained worker's disk every 5 s. `forget` still takes a worker that has not answered since the restore, as it must for a machine that is gone.

**Test.** `ClusterDrainTest.aCopyThatARestoredCatalogHasNotHeardOfKeepsItsWorker`.
