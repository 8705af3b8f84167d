# Planning reads

## The problem, and how we knew

A cold query read the whole stored document. `LocalDisk.map` gave no advice, so each page fault read as much around it as the readahead setting said, 8 MB here, and a task waited for one fault at a time.
A thread in a fault also holds up every collection of the heap.

`bench cold` came first. It evicts its own files with `posix_fadvise`, confirms with `mincore` that no page is left, and takes the bytes read from `/proc/self/io`. **Needed** is the distinct bytes that the query copies out of the files,
index and synopses included. With page faults it gave 29.9 times what was needed and 0.27 of the source, where the release had been measured apart at 30 and 0.28.

The floor: in whole pages of 4 KB, a query on chunks of version 3 needs 2.1 times its bytes. So no reader alone could reach the target of 2, and the [order of a chunk's bytes](chunk-format-4.md) had to change too.
On a disk of 250 MiB/s and 3,000 IOPS, 300 ms is 79 MB or 900 requests, and a GB has 400 to 1,000 tiles. So a request for each column of each tile is too many as well.

## Finding a task's ranges

| Option | Verdict |
|---|---|
| From the plan: every column that a name in the query could mean | Not built. It can't know that one limb decides a comparison, that a grid is read at three positions, or that a column is wanted in one tile of a hundred. And each operator would have to declare what it reads |
| Run the task in a mode that throws at the first missing page | Not built. It is exact, but finds one range a tile in each round, and leaves frames half done |
| No plan, and many tasks at once | Not built. Each has its scratch and its groups on a heap of 256 MB, and nothing is merged |
| **Ask the synopses with the plan's own tests, and learn the rest from the tiles already visited** | Chosen. `PieceSweep.planReads` uses the code that the task uses to find its tiles. `Footprint` knows, for each 64th of each region, the share of recent tiles that read it. A new operator needs nothing |

Reading ahead starts at a call's first wait, so a warm call pays for none of it.

## The designs

| Design | Is |
|---|---|
| faults | the release: a mapping with no advice |
| random | the same with `MADV_RANDOM` |
| exact | before each copy, `MADV_WILLNEED` and `MADV_POPULATE_READ` on just its pages if they are missing |
| **planned** | the same, with eight threads that plan and read ahead |
| cache | the same plans, but direct reads by 32 threads into the process's own memory, where a section is checked only once (`CheckedCache`, in `bench`) |

## What each change gained

Geometric means over 74 forms on ten schemas of 256 MB, in chunks of 16 MB, one run each. The disk is virtual and has no cap, so only the counts mean much. For faults, a request is a fault, of up to 8 MB.

| Design | Version 3: read ÷ needed | ÷ source | requests | Version 4: read ÷ needed | ÷ source | requests |
|---|---|---|---|---|---|---|
| faults | 29.9 | 0.270 | 17 | 29.0 | 0.270 | 17 |
| random | 2.10 | 0.0190 | 1,188 | 1.71 | 0.0159 | 993 |
| exact | 2.13 | 0.0192 | 747 | 1.73 | 0.0161 | 679 |
| **planned** | 2.52 | 0.0227 | 331 | **2.00** | **0.0186** | **174** |
| cache | 2.55 | 0.0230 | 329 | 2.01 | 0.0187 | 170 |

Version 4's tables count as needed. Against what version 3 needs, planned reads of version 4 are **2.06**. Of the 2.00, whole pages make 1.71, and merged gaps and wrong guesses the rest.
The worst are look-ups, which need a few hundred bytes of each synopsis, and searches for a word, whose blocks lie too close together to be worth a request each.

### On capped disks

**The question for a cluster.** This machine's disk answers in tens of microseconds, and its settings aren't ours to change. On disks of 250 MiB/s and 3,000 IOPS, at 1 GB a machine: how long does a cold query wait with each design and layout,
and does a real worker, with hedging and relief, gain as much? Five nodes of one core and one of three answered that, in a quarter of an hour.

Each node had one schema, with a seed that nothing was tuned on. A cell is the geometric mean over the schema's forms of the median of three cold runs, in ms, and in brackets of the worst. Random and exact ran once.

| | comments | threads | wiki | commits | plans |
|---|---|---|---|---|---|
| version 3, faults | 1,266 (1,331) | 1,355 (1,398) | 1,436 (1,462) | 880 (955) | 304 (417) |
| version 3, random | 1,361 | 1,406 | 1,589 | 1,829 | 1,324 |
| version 3, exact | 931 | 932 | 1,178 | 1,094 | 627 |
| version 3, planned | 267 (340) | 321 (358) | 453 (490) | 519 (555) | 209 (241) |
| version 4, cache | 233 (275) | 248 (287) | 347 (388) | 299 (336) | 158 (190) |
| **version 4, planned** | **151 (177)** | **212 (231)** | **234 (265)** | **244 (268)** | **147 (157)** |
| warm: version 3, faults and planned | 28.8, 28.9 | 44.4, 46.1 | 39.3, 40.1 | 46.5, 48.1 | 32.2, 32.0 |
| warm: version 4, cache and planned | 32.2, 32.0 | 50.9, 50.5 | 48.6, 49.7 | 56.2, 55.9 | 30.9, 31.2 |

Of the 40 forms, 34 took under 300 ms on version 4. The others are four searches for a word (370 to 1,200 ms, which read 99 to 319 MB and are bound by bandwidth), and two ancestor counts (352 and 364 ms, with 700 to 850 requests).
Planning can lose: two forms on `plans` in version 3 took 472 and 321 ms, where faults took 320 and 268, because that document is small enough to read whole in the time of 1,000 requests.

Warm, the two designs in one row took turns in one process, and asking about pages costs 0 to 4%. **The rows can't be compared with each other:** they are from two processes, on one core that the compiler shared,
and all are several times a compiled run. On the local machine, in the run before the filters were interleaved, version 4 with planning took 1.97 ms, and version 3 with faults 2.14 in another process.

`bench matrix` on 128 MB, this build ÷ the release in turn, tests the new order of bytes without the asking. It gave 1.53, 0.69, 1.28, 1.64 and 1.07 on the five nodes, in one run each with the compiler on the same core.
With two cores of the busy local machine it gave 0.96 and 0.94 on `comments`, and 1.00 and 0.65 on `commits`. Ingest speed ranged from 0.73 to 1.46 of the release's in the same runs.
So we saw no cost that stands out of the noise, and haven't shown that there is none. **A quiet comparison in turn is still to be made.**

### Through the API

Three workers and their catalog shared one node of three cores and one capped disk, with 1 GB of `comments`. Before each cold run the workers' mappings were paged out and the files evicted, which `mincore` confirmed. The scrub was off.
A cell has the coordinator's `millis` of three runs, and the MB that the processes read. Both builds gave the same answers.

| Query | The release | This build, on the release's chunks | This build |
|---|---|---|---|
| a filter | 1,183 to 1,419; 349 to 381 | 163 to 178; 10 to 11 | 94 to 155; 9 to 11 |
| a sum for one author | 1,321 to 1,333; 361 to 365 | 431 to 511; 22 to 25 | 134 to 168; 19 to 20 |
| a count by author, 510 ms when warm | 1,612 to 1,704; 361 | 517 to 640; 21 to 23 | 565 to 613; 19 to 23 |
| an author who isn't there | 1,316 to 1,329; 360 | 22 to 121; 5 to 16 | 111 to 115; 5 to 6 |
| a word | 1,324 to 1,330; 361 to 365 | 719 to 816; 185 to 196 | 719 to 749; 184 to 195 |

Two of the release's fifteen runs drew 16 and 20 hedges, and three of this build's 15 to 17. Warm, after only six runs each, the release took 81, 26, 519, 12 and 73 ms, and this build 58, 42, 510, 13 and 99.

### Mappings won

The cache was no quicker warm, though it checks a section only once and was spared eviction. Cold it was slower, but much of that is our trial's: it zeroes a chunk's worth of memory on opening one, and hands each read to a thread.
So call it a draw in speed. Then the rest decides: a cache needs a size, which several workers on one host can't share, an eviction policy, and a restart to refill it.

## Knowing that a page is there

`mincore` before each of a tile's reads would be a system call where a warm read is a fraction of a microsecond. So each yes is kept as a bit, 32 KB for a GB that is mapped. The bits of a chunk are dropped before a task if this process has read from disk
since, if the chunk's last page has gone, or after 30 s. Under pressure they thus last one task, and with everything in memory they cost one call a task.

`MADV_RANDOM` beside that would cap the cost of a stale bit at a page. We left it off, going by Lucene's issue 14408 as the design notes report it, and by our memory of the kernel, which doesn't count such a mapping's pages as recently used. We didn't measure that.
For the same reason of memory, a request is cut into 128 KB: Linux shortens a longer `MADV_WILLNEED` to the readahead or the device's limit.

## What failed, and wrong guesses

| What | Result |
|---|---|
| Planning as soon as one tile had been seen | A search for a word gained nothing: 5,484 requests for 5,676. The first tile holds only the root, and every chunk had been planned from it before the second was visited. Now it takes three tiles, and plans are made again each time that the tasks' own misses have tripled: 944 |
| Reading what three tiles in ten read | One odd tile of the first three passed that. At four in ten, 13 forms that read too much went from about 2.75 times their need to 2.6, and 5.5 in ten gained no more |
| Merging gaps of up to 4, 16 or 64 KB | 284, about 250 and 241 requests on those forms, and the same bytes within the noise. Once columns are together, little lies at such distances |
| Counting major faults as requests | It doubled them: waiting for a page that is on its way counts as one |
| We expected 128 KB of readahead to be tested | It wasn't, as the setting isn't ours. `MappedPagesTest` shows that nothing but the pages asked for is read at 8 MB, and no fault occurs that could read more |

## The scrub and repairs

They read past the cache with `O_DIRECT`, unless the whole range is in it already, as a new chunk is that is being copied. Dropping pages behind an ordinary read would also drop those of a fresh ingest that no query has mapped yet.
The scrub's second checksum went through a mapping of the whole file, and is now taken on the way (`IdentityCheck`). A check after a task has met damage still goes through the cache, to see what the task saw.

## What is left

- **A waiting task keeps its thread.** `TaskQueue.Entry.held` could keep a call back until `ReadAhead` has its next chunk, so that warm queries pass it.
- **Hedging** should leave alone a worker that is waiting for its disk like the others, and prefer a warm copy. The wait is in each task's output, and would have to be in the batch. The console's timeline needs the same.
- Opening a chunk, and the size of the synopses, have [since been dealt with](salting-parts.md).
- **A search for a word** goes through the cache, and can push hot columns out. So can an ingest. See [keeping hot columns](keeping-hot-columns.md).
- **Memory for a quarter of a copy** was [measured later](keeping-hot-columns.md).
