# A query was refused for good for the heap that others held

**Found by** a model that ran six window queries of 1.9 million rows at once on workers of 512 MB. Two or three got a final `QUERY_OUT_OF_MEMORY`, though each fits alone.

**Cause.** A task that finds the heap full runs again with no other task. If it fails again, and a third of the heap is then free, it was called too large. But other queries' exchanges stay on the worker meanwhile, and are served from its heap. They have up to an eighth of it, and such a task needs about three quarters.

| Option | Verdict |
|---|---|
| Retryable whenever another query is on the worker | Rejected: on a busy cluster, a query that can never fit would be sent again until its timeout, and stop each worker's other tasks every time |
| Final only if the heap is nearly empty afterwards | Rejected: the query's own runs would excuse it |
| Retryable if other exchanges hold over a 64th of the heap's size, before or after the lone run | Chosen |

**Left.** A task that fits with less than that to spare can still be refused for good. A query that is too large stays retryable for as long as other large ones run.

**Tests.** `FullHeapTest` failed before the fix. On a real cluster, one query of 3.5 million rows is still refused for good, and six of 2.09 million at once all answered. That shows little: on this slower host, six of 1.9 million had all answered before the fix too.
