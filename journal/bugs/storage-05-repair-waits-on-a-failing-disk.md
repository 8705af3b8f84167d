# A repair waited for ever on a disk that passed the test write

`storage/05`, found by a model testing storage.

**How it showed.** One worker's writes failed past 128 KiB, and another was killed. Chunks stayed at two copies beside three sound workers.

**Cause.** The inventory cleared the flag for a failing disk with a write of 64 KiB, just before it reported the flag. The target's own failure was also blamed on each source in turn.

**Fix.** The test write is as large as the file that failed, up to 64 MiB. A failed write has a code of its own, `WRITE_FAILED`, which ends the fill. The healer
also gives up on fills that keep failing: see [history/03](history-03-failing-recruit.md).

**Cost.** A failing disk gets larger test writes.

**Test.** `DiskFaultsTest.aWorkerThatCannotTakeCopiesIsPassedOver`.
