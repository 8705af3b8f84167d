# storage3/03: results and drafts waited for all of a worker's chunk repairs

**Found by** a model trying to break the fix of leads-storage/03.

**How it showed.** A result got its third copy only after every chunk.

**Cause.** Both kinds shared one job for each worker, and chunks came first.

**Fix.** Each kind has its own.

**Cost.** A worker may copy at twice its rate while it has both.

**Test.** `DiskFaultsTest.aFillThatHangsHoldsUpNoOtherRepair`.
