# leads-storage/02: a slow source outlasted its lease

**Found by** a model reading the code.

**How it showed.** A `PUT` without a key that took ten minutes over one slice got `UPLOAD_CLOSED`.

**Cause.** Only a checkpoint renewed the lease, and that needs a whole slice.

**Fix.** Reading renews it too (`OpenUpload.keeper`).

**Cost.** A log entry for each fifth of a lease.

**Test.** `RivalRequestsTest.aSourceThatTricklesInKeepsItsUploadOpen`.
