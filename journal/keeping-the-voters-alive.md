# Keeping the voters alive when a request exhausts the heap

A small cluster's coordinators live in its five voters' processes, which exited on the first `OutOfMemoryError`. A client takes a broken connection for a fault and goes on to the next coordinator. So three different requests each ended three voters, and with them the catalog.
Those are fixed at their causes. This is about the next one, which announces nothing to `Heap`.

## The ways

Only the last was built. The others were weighed on paper.

| Way | Why not, or not alone |
|---|---|
| More checks of the heap, as at every reply from a worker | It misses a local loop and a single large array, which is what "the next one" means |
| Fail only the request | The error strikes whichever thread allocates next. Ratis, gRPC and Netty catch it in many places, so a voter might go on from half a step |
| The client gives up after two broken connections | The fault budget has two lost machines, so the third try must be made. And other clients wouldn't |
| A count of attempts in the catalog, written before the work | It can't tell a heap from a kill. Allowing two kills allows the third crash. It also costs every request a write |
| The dying JVM reports, by `OnOutOfMemoryError` | It needs a second program and a file of running requests, can't tell which was at fault, and leaves the voter down |
| A process of its own for each coordinator | The only true isolation, and large clusters have it. For small ones it means five more heaps, a hop to the voter on every short query, new homes for appends and answers, and a node that is two processes to stop, pause and watch |
| Silence the voter, answer the request, restart in place, and count only real exhaustions | Chosen |

## What was built

1. **The voter falls silent.** The JVM clears all soft references before it throws, so one that is still there proves that no thread has run out (`HeapCanary`). The voter checks that as the last thing before any call, reply or snapshot leaves it (`HeapFence`). To its peers and its next boot it crashed at that moment, as it did before, however well a library hid the error.
2. **The process lives on until the request has let go,** and five seconds more. It reaches the catalog through the other voters.
3. **The request gets a strike** (`HeapStrikes`): a lease in the catalog on its user, method, path and key. It is written only after a real error, so ordinary requests pay nothing, and it needs no new command. The first strike is retryable, since the error may have hit a bystander. The second is final.
4. **The node starts again** by `execv`, with the same process ID. So it needs no supervisor, and `up` has none. Reopening only the voter would have left the coordinator with dead chores, and with any class whose initialization had failed.

A first idea was to make the first error final if the heap had room once the request let go, as queries do. But a bystander and the culprit often fail in the same collection, and a virtual thread has no count of its allocations to tell them apart.

## What failed

The first version passed a test whose request took the heap in one array, bit by bit, or on other threads. Then limits/06 was run on a build that kept the chunks' reports on the heap again, and a voter was lost in both runs.
The real request held its memory in one thread while dozens of others waited for workers. The errors struck the network's threads, so the request never let go, no strike was written, and `execv` found no heap to be linked in.

- The canary now refers to a reserve of 1/16 of the heap, 32 MiB at most. So it dies while there is still room.
- `Concurrency.map`, which all such work goes through, then stops if it holds 500 results. Smaller work is left alone, lest it get a strike.
- `execv` is linked at the start, and takes no heap.

On the same build the ingest then got its final error after 61 s. Two voters were away, for 13 s and 9 s and never together, and all five counted at the end.
`ExhaustedHeapTest` now has that kind of request too, and one that never lets go.

Each catalog node pays for the reserve with up to 32 MiB of memory.

## What is left

- One such request keeps up to two voters away for about ten seconds each. A program that sends new ones without pause can keep three away, and so stall the catalog until it stops. Nothing is lost, and they come back unattended.
- Work that no request waits for, such as a build or a conversion, gets no strike. It would restart one coordinator after another, a lease apart.
- A request that never lets go gets no strike either, and its voter restarts after 20 s.
- A request that is a bystander twice in twelve hours, under the same key or with none, gets the final error wrongly. Nothing records that error, so it can be sent again.
- A voter that has touched its reserve restarts, though it might have got by.
- Other systems than Linux from 5.11 exit after the answer, as before.
