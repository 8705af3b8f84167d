# After a restart, `status` was clean while a result had two copies

`copies/02`, found by a model testing the repair of results, minutes after it was written.

**How it showed.** All nodes lost power, and one holder of a stored result came back empty. `status` was clean for the 20 s until the repair, and two more losses then took the result.

**Cause.** To keep a running upload from showing as a risk, the census gave each new short file time to be copied. To a coordinator that has just started, every file is new.

**Fix.** A file gets that time only if the same disks answered the census before, and three machines have room; and it gets 5 s, not the repair's delay. Trusting only the
first census would not do, since the coordinator may be back before the workers. While a living worker hasn't answered, the census is taken twice a second.

**Cost.** A worker that comes or goes during an upload may make `status` show a risk for a second. It can still be clean for under a second after the workers return.

**Test.** `DraftRepairTest.aCopyLostInAPowerCutIsARiskAtOnce`.
