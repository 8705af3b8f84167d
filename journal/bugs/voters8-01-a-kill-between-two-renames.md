# voters8/01: a voter that was killed between an install's two renames stayed `recovering`

**Found by** a model testing the fix of voters7/02, which timed a SIGKILL by a hook on `rename`.

**How it showed.** The voter came back with no snapshot and a purged log. It never caught up, and logged a stack trace ten times a second. Nothing was lost, but the catalog was a voter short.

**Cause.** Ratis installs a snapshot by renaming `sm` to `sm.tmpTIME`, and then the received folder to `sm`. Nothing looked for the first folder again. voters7/02 had mended only a kill after the second rename.

**Fix.** Before Ratis starts, a voter without a snapshot moves the latest such folder back. Any others are deleted; they used to stay for ever.

**What is left.** A voter whose snapshots are gone for another reason still stays `recovering`.

**Cost.** None.

**Test.** `OutrunLogTest.orFromOneThatAnInstallHadSetAside`.
