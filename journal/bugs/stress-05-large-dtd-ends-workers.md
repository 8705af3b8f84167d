# stress/05 and files/06: one upload with a large DTD ended every worker

**Found by** two models independently, one stressing the cluster and one testing files.

**Symptom.** 300,000 entities and 30 MB of records: all four workers of 256 MB ran out of heap, one after another, as the slices failed over.

**Cause.** Every slice carries the prolog. A worker received it before it had reserved anything, and built its own `Dtd` of about 400 bytes an entity, on the call's thread. Up to 24 slices did so at once.

**Fix.** A `Dtd` now stays in its encoded bytes with an index, and makes objects only for the last few thousand entities used. A slice claims its memory, prolog included, before any of it is sent
([seen/04](seen-04-many-uploads-end-workers.md)), and the prolog is decoded within the bounded pool. If the heap runs out there, the slice fails, and not the process.
On the coordinator a status used to decode the prolog of every request. It now keeps a digest, and reads large checkpoints one at a time.

A cache of prologs on each worker would save sending them, but needs eviction and a way to ask again, and memory is bounded without it. The encoding is unchanged, so open uploads resume across the upgrade.

**Cost.** A source with over 1 MiB of declarations goes by one connection, and fewer of its slices are on a worker at once.

**Test.** `LargeDtdClusterTest`.

**Nearby, and not reproduced.** Workers of 256 MiB once gave a 500 for each of three documents: an entity of 8 MiB used 20 times, 8,000 nested keys of 16 KiB, and 40 elements of 60,000 attributes.
On fresh workers of that size, with slices of 16 MiB, all three are stored, under G1 and the serial collector. So they are by 65baa26b under G1, so the heap may have been [held by something else](files-05-failed-query-keeps-the-heap.md).
Sent all at once to four such workers, they were stored too. A heap that runs out in a worker's call is now a retryable error in any case.

**k/72, tried again for 0.5.0.** Three workers of 256 MiB stored and counted each of the three documents, and then two copies of each at once. No log had an error. Its cause is unproven, so it stays in the known issues.
