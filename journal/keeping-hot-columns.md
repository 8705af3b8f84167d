# Keeping hot columns in memory

**The question for a cluster.** This machine has far more memory than disk, and its limits aren't ours to set. On a VM of 4 GB whose cache holds a quarter of what it stores, with a disk of 250 MiB/s and 3,000 IOPS:
how much do an ingest and text searches push out, and does dropping their older bytes help?

**The answer:** an ingest made the other queries read 1.6 to 1.9 times as much from disk, and dropping its older files took that back. Their waits barely changed either way.

## Options

The reasons rest on our memory of the kernel.

| Option | Verdict |
|---|---|
| Leave it to the kernel | Measured below. A mapped page that is used in two sweeps becomes active, and outlasts a stream. But a stream of 250 MB/s sweeps 3 GB in 12 s, and most columns are used less often |
| `MADV_COLD` on what a search has read | Not built. It only demotes active pages, and new ones are inactive already |
| Direct reads and writes | Not built. Every new document and every repeated search would be cold, even with memory to spare |
| **Drop a stream's older bytes while little memory is free** (`Transit`) | Chosen, for files that `LocalDisk` moves into place and for what `ReadAhead` reads for one call. Its cost: a cache that is full of stale files also counts as tight, and a new document's first queries are then cold |

## The measurement

`bench scarce --megabytes 128`, on six VMs of one core. A heap of 2,200 MB left about 1.25 GB of cache. One copy of the eight schemas takes 321 MB, and sixteen 5,143 MB. The ingest writes 8 MB before each query.
Each cell has two runs: 600 timed queries, and 1,500 with another seed. Streams kept 100 and 130 MB. The two rows with an ingest swapped VMs between the runs. Every answer was checked. The VMs' speeds differ by up to twofold, so trust the bytes.

| Stored | Ingest | Dropping | Others: MB from disk | p99 ms | Searches: MB from disk | p99 ms |
|---|---|---|---|---|---|---|
| fits | no | no | 6, 5 | 47, 25 | 4, 3 | 75, 65 |
| four times the cache | no | no | 119, 184 | 44, 31 | 183, 599 | 333, 395 |
| | no | yes | 120, 179 | 53, 36 | 183, 547 | 327, 317 |
| | yes | no | 186, 347 | 41, 29 | 369, 720 | 484, 239 |
| | yes | yes | 119, 188 | 43, 25 | 185, 530 | 294, 419 |

In the second run, two VMs each ran both sizes. The p99 with memory for a quarter ÷ with room for all, against a limit of 2, was **1.2 without dropping and 1.4 with it for queries that search no text, and 6.1 and 4.9 for searches,** which are bound by the disk's bandwidth. Searches are a tenth of the mix, so the whole mix misses the limit.

## What wasn't measured

- A busy hour: this has one thread and no queue, and the runs are short. Most of what the rows without an ingest read is probably a column's first use.
- A search that passes the limit. These documents are too small, so only the dropping of written files had much to do.
- What dropping costs a real ingest, whose drafts may be read back from disk, and a new document's first queries.
