# files/05: a query that ran out of memory left the workers' heaps full

**Found by** a model testing files.

**How it showed.** After one `WORKER_OUT_OF_MEMORY`, idle workers of 512 MiB kept about 400 MB live. An ingest that had passed twice then ended in the final `INTERNAL`, or ended a worker.

**Cause.** Each thread keeps its arrays for reading tiles, and let go of oversized ones only when it opened its next tile. An idle thread opens none.

**Fix.** Arrays that outgrow the limit leave their thread at that moment. Only the open tile then refers to them, so they go with it, however its work ends.
The report suggested a reset at the end of each task. That would have missed any other thread that reads tiles.
An `OutOfMemoryError` that a call survives is now the retryable `OUT_OF_MEMORY`, and not `INTERNAL`.

**Cost.** After an oversized tile a thread makes both of its pools anew, where it used to keep the smaller. Not timed.

**Tests.** `ScratchTest`, `RpcErrorsTest`.
