# leads-storage/03: one hung worker held up all repairs

**Found by** a model reading the code.

**How it showed.** While a fill hung, no other damage was seen or repaired. A fill of 1 GB may hang for nine minutes.

**Cause.** A pass waited for all of its fills.

**Fix.** A pass waits 10 s. What is left goes on beside later passes, one job for each worker (`Fills`).

**Cost.** All workers may copy at once, where 256 did.

**Test.** `DiskFaultsTest.aFillThatHangsHoldsUpNoOtherRepair`.
