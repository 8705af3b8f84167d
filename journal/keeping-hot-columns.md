# Keeping hot columns in memory

**The question for a cluster.** This machine has far more memory than disk, and its limits aren't ours to set. On a VM of 4 GB whose cache holds a quarter of what it stores, with a disk of 250 MiB/s and 3,000 IOPS:
how much do an ingest and text searches push out, and does dropping their older bytes help?

**It isn't answered: no cluster was free.** The benchmark and the mechanism are built, and the mechanism is off.

## Options

These rest on our memory of the kernel, and on no measurement.

| Option | Verdict |
|---|---|
| Leave it to the kernel | The default. A mapped page that is used in two sweeps becomes active, and outlasts a stream. But a stream of 250 MB/s sweeps 3 GB in 12 s, and most columns are used less often |
| `MADV_COLD` on what a search has read | Not built. It only demotes active pages, and new ones are inactive already |
| Direct reads and writes | Not built. Every new document and every repeated search would be cold, even with memory to spare |
| **Drop a stream's older bytes while little memory is free** (`Transit`) | Built, for files that `LocalDisk` moves into place and for what `ReadAhead` reads for one call. Its cost: a cache that is full of stale files also counts as tight, and a new document's first queries are then cold |

## How to decide

On VMs of 4 GB with capped disks, and a heap of 900 MB, run `bench scarce --dir DIR` with:

- `--copies 1`, which stores 650 MB and is the baseline, and `--copies 16`, which is about four times the cache;
- each with and without `--ingest-megabytes 8`;
- each with and without `-Dspinecut.cache.transitBytes=250000000`.

The target is a p99 within twice the baseline's. A search that finds its text on disk will miss that, so the benchmark reports searches apart. It has one thread and no queue, so confirm the result with a busy hour.
If the switch helps, make a sixteenth of memory its default.
