# The reports of a document's chunks ended the voters

**Found by** a tester of limits (limits/01 and limits/06).

**How it showed.** With a thousand names, deleting one row of a document of 14,000 chunks ended the coordinator, which was a voter. The client went on to the next, and after three the catalog was down. A large ingest did the same.

**Cause.** The coordinator held a report of each chunk, with a tally for each of up to 1,152 names: 150 KB unpacked for an update, and twice 29 KB for an ingest. Purges, conversions and compactions did the same.

**Fix.** Reports stay packed in a `Spill`, which reserves up to 1/32 of the heap and puts the rest in an unnamed temporary file. Whoever makes a manifest gets a view that unpacks one at a time.

| Option | For 62,000 chunks | Verdict |
|---|---|---|
| Only pack them | 1.8 GB for an ingest | doesn't fit the default heap |
| Merge each as it arrives | no disk | The census can be merged so. But the index of ranges chooses its columns after two passes over all chunks, and an update learns only later which counts it has lost. Manifests would have changed |
| Leave them on the workers | no disk here | three more rounds, and a new kind of file to repair and purge |
| A temporary file | 1.8 GB of disk for minutes | chosen: one class for all five callers, and the same manifest byte for byte |

The first three were weighed on paper. With 62,000 chunks, 1,100 names and heaps of 2 GB, on four cores and a disk in memory, the ingest took 240 s and the update 184 s, and no node ended. Each of those chunks had 32 of the names. With all names in every chunk, the largest run had 2,552 chunks on heaps of 128 MB.

`MergePlan` searched every run for every range, which is 10^10 searches for a build of terabytes. It now sweeps the runs once. That was found by reading, and wasn't timed. `StoredTableTest` covers its results.

**Tests.** `ManyNamesClusterTest` ingests, updates and purges on heaps of 128 MB. `SpillTest` checks the file.

**Cost.** A large job needs room on its coordinator's disk, and gets the retryable `DISK_FULL` before it would leave a voter's log under 256 MiB. A conversion's checkpoint still holds the reports of one group at once.
