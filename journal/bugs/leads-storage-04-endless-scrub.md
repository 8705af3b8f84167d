# leads-storage/04: a disk that took no writes was scrubbed without end

**Found by** a model reading the code.

**How it showed.** It had only the shortest rest between scrubs.

**Cause.** Each inventory probes a failing disk, and each failed probe counted as new trouble.

**Fix.** Only the start of the failing counts.

**Cost.** None.

**Test.** `DiskFaultsTest.aDiskThatTakesNoWritesIsScrubbedOnceAndThenRests`.
