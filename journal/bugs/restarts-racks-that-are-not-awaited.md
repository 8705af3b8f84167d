# restarts: queries stall if racks aren't awaited (no bug)

**Found by** [a rolling restart of 240 machines](../240-machines.md#a-rolling-restart). With five racks restarted in a row, the p99 was 34 s.

**Cause.** Some chunks had no warm copy left, and tasks take seconds on a worker that has just started.

**Verdict.** A restart may cost time, by the brief and the promises, and the manual says to wait until a rack is warm. So it is now among [the slow cases](../../docs/reference/slow-cases.md#slow-cases). It was not run again, and nothing was changed.
