# operator/02: a backup of a stopped catalog replaced the good one

**Found by** a model testing the operator's tools.

**How it showed.** The voters started on old images, and the catalog stopped with `CATALOG_ROLLED_BACK`. The nightly `catalog backup` then exited 0, and overwrote the one
file that still had the lost versions.

**Cause.** A backup begins with a tick, to be sure that it reads a current leader. Both ends looked only at whether the tick had a result, and a refusal is a result.

**Fix.** `CatalogAdmin.backup` throws the tick's refusal. The leader also looks at the checkpoint that it is about to send, since the catalog can stop between the tick and the
checkpoint, and it sends none during a hearing, when a rollback may not have been noticed yet. `GET /v1/admin/backup` takes the same path.

**Cost.** A stopped catalog can't be backed up for study. Its voters' folders can be copied.

**Test.** `RollbackTest.aCallerThatComesLate…`. That test *relied* on the bug: it backed up the stopped catalog to show that a restore clears the stop. It now takes its backup
before the stop, and also requires the refusal and an unchanged file.
