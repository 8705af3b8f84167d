# k/07: a log that was cut between two entries passed for whole

**Found by** a model reading the code. `catalog backup --from` lacked the later versions, and exited 0.

**Cause.** Nothing said how long the log had been.

**Fix.** `AppliedIndex` keeps the highest applied index beside it, and a shorter log gives `LOG_DAMAGED`. The file isn't synced, so a cut of the last entries before a power cut can still pass.

**Cost.** One unsynced write of 16 bytes for each entry.

**Test.** `CutLogTest`.
