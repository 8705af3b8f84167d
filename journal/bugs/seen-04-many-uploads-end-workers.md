# seen/04: 150 uploads at once ended two workers

**Found by** a model stressing the cluster, once. known/16 had named the cause: slices that wait aren't counted.

**Symptom.** Two workers of 256 MB ran out of direct memory.

**Cause.** A slice that waited for a worker's memory read nothing, but HTTP/2 had already let its sender fill the stream's window of 1 to 4 MiB, outside the heap. Nothing limited how many waited.

**Fix.** `TokenizeInTurn` begins with a claim of a few bytes, and the slice is sent once the worker has reserved its memory and said so. Waiting slices stay on the coordinator, which counts them.

Refusing slices beyond some number needs no new call, but each refused one has sent its window by then. The old call is still served, and is used with a worker that lacks the new one, so that ingests go on during a rolling upgrade.

**Cost.** One round trip for each slice, of which three for each core are in flight.

**Test.** `IngestEndpointTest.aSliceIsNotSentUntilItsWorkerHasMemoryForIt`.
