# 16 of 470 workers gave up their warm-up

**How it showed.** `no copy of chunk 0 is in reach (here: silent for 5000 ms)`, in [the run on 470 workers](../where-the-time-goes.md).

**Cause,** by reading, since it wasn't reproduced. The warm-up sends tasks to its own process through the real scheduler, which gives up on a worker that is silent for 5 s. A starved machine can be. Any failure ended the warm-up.

**Fix.** After a retryable failure it starts again, twice at most. A longer patience would have covered only the scheduler, and not a handshake that times out.

**Test.** `WarmupTest.itStartsAgainAfterItsProcessStoodStill`, which plants the error.
