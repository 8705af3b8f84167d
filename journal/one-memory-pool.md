# One memory pool

**The problem.** Each use of memory had a private fraction of the heap, and knew nothing of the others. Added up, a coordinator's reservations could take 1.3 times its heap, and its caches 0.6 times more.
Each fraction had been chosen after a flood of one kind, and nothing bounded several at once. Seven classes counted bytes, each in its own way: `Room`, `Allowance`, `Shares`, `MarkupMemory`, `DecoderMemory`, `SliceMemory` and `IngestEndpoint`.
And a query could be refused for a full heap while a quarter of that was cached manifests, and an eighth idle buffers. We knew all this from reading the code: no failure had been traced to it.

The options were compared on paper.

| Option | Verdict |
|---|---|
| One semaphore for everything | Uses nest. A worker holds a large request while its task waits for room to reply, and a coordinator holds an upload's buffers while it waits for room for a slice. With one queue those deadlock, and downloads that nobody reads would shut queries out |
| Count each query's bytes exactly, as Trino does | [Rejected before](running-out-of-heap.md), and the reason stands: every structure needs a release, and one that is forgotten still ends the process |
| Smaller fractions, which add up to one | Each use would be refused at a half of today's load, with the heap empty |
| **One bound over the present limits, with a floor for each use** | Chosen. A single kind of load meets the limits that it did. Only mixed loads see a change |

**No deadlock is new.** Every use already let one request in whatever its size, so each already had to make progress one request at a time. The pool never takes that away.

**Caches have four sizes,** so a reservation as a rule resizes none. They are resized outside the pool's lock, and emptied outside `Heap`'s, since a cache's loader may itself be announcing memory. A thread that finds another resizing them doesn't wait.

**The pool is not a static of each class,** since the storage simulation kills threads without releasing what they hold, and must repeat by its seed. Each simulated coordinator has its own.

## What stays outside

The first two rows' fractions are in `HeapShare`. The others are still where they are used.

| What | Why |
|---|---|
| The largest message, a stream's window, a task's scratch | They are sizes of one thing, with nothing to reserve |
| The numbers of threads that tokenize and fetch | Their buffers outlast each use. If the 80 MB of two tokenizers were reserved beside 64 MB of slices, a worker of 256 MB would have 9 MB of its pool left |
| The outputs that wait for one query's merging | It is a limit for each query, at which tasks are sent in waves |
| A worker's runs for exchanges, a quarter of the heap's size | It is the point at which they go to disk |

## The limits

A use also gets one request of any size if it has no other, so no two uses wait for each other. Caches lose a quarter of their limit for each quarter of the pool that is reserved, and keep the last.

| Node | Use | Most of the heap | Beyond that |
|---|---|---|---|
| coordinator | bodies of requests; admitted queries | 1/128 each, and 16 MiB at least | refused |
| | large inputs and outputs of tasks, on their way | 1/32 and 1/16 | wait |
| | look-ups of answers; pages being read | 1/16; 1/8 | wait up to 30 s |
| | replies that nobody has read; downloads | 1/8; 1/4 | refused |
| | buffers of uploads and exports | 2/15 | refused |
| | small appends that wait for their commit | 1/32 | are stored one by one |
| | unpacking; reading DTDs, long tags and Parquet; DTD files | 1/4; 1/4; 1/16 | refused |
| | cached manifests; sets of documents | 1/4; 1/8 | evicted |
| | cached checkpoints, answers and later pages | 1/32 each | evicted |
| worker | large requests | 1/16 | wait |
| | [runs of groups; merged partitions](../docs/internals/exchange.md) | 1/16 each | go to disk; are merged again |
| | merges of a sorted result | 1/3 | wait |
| | slices, seals and conversions | 1/4 | wait |
| | reading [fetched sources](../docs/reference/object-stores.md) | 1/3 | refused, and tried again |
| both | idle buffers | 1/8 | evicted |

A coordinator's slices, a worker's replies with rows, and most runs of groups lie outside the heap, up to 4/15, 1/8 and 1/4 of its size. The buffers that threads keep aren't reserved: a worker starts only as many threads for ingest as its heap can bear.
