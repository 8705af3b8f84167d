# Backups of the data

**The problem.** Only the catalog had a backup, and that needs the workers' disks. An archive that lost its site had to ingest every source again, and appends whose sources were gone were lost.

## What is saved

These were weighed on paper, and only the last was built.

| Way | Against |
|---|---|
| The catalog's own backup, and every worker's holdings | It names disks, so a cluster of another size needs every placement rewritten. It needs all voters stopped, begins an epoch that refuses a nightly job's plain IDs, and can't bring back one document |
| An export of each version | Each append would save the whole document again, and a restore is an ingest, at a fraction of the speed of a copy |
| **An index of the versions, and their files unchanged** | Query IDs and tokens are not kept |

A restore makes each segment a new upload, which the ordinary code brings to three machines. The old IDs can't be used again: in a running cluster they are deleted for good, and workers delete such files. So manifests that share segments are rewritten, and the first backup after a restore is a full one.
Naming files by their content would avoid that. But a name has only a CRC-32C, and a wrong match would be a wrong document.

Ingest IDs are saved too. Without them, a job that sends its last week again appends most of it twice.

## One moment

One catalog entry resolves and holds the latest version of every document. Listing first and holding afterwards fails under `keep 1` with steady appends, where the listed version is gone at once. Older versions are held just after, so one that is removed in those milliseconds is left out.

## Whose folder

A folder on a node would need a list of allowed paths, and a mount that all coordinators share. So it is the client's. The rules of a backup would then be written three times: for S3, in Java and in Python.
Instead the coordinator runs the same code for both targets, and its replies ask the client to list, read, write or delete. A client has about 100 lines for that. The price is base64, and 2 MiB a round trip.

## Dropping old backups without a lock

A lease in the catalog doesn't stop a paused coordinator, and makes a second try wait for a dead first one. So a backup first writes a pending index, which keeps its files. A drop deletes older pending indexes before it reads the others, and a backup whose pending index has gone starts again.
The first draft missed one order: a slow backup writes its pending index after a newer one's drop has read them. It now looks for a newer backup after that write.

An empty cluster's backup is refused where there are others. Otherwise the nightly `--keep 1` of a new cluster deletes the backup that it was about to be restored from.

## Speed

386 MB of stored chunks, four workers and SeaweedFS, all on three cores of a busy host beside a compiler. CPU is that of all workers, idle work included. Each is one run.

| Work | Wall | Workers' CPU | MB for each CPU second |
|---|---|---|---|
| First backup to S3, on cold JVMs | 24.8 s | 17.8 s | 22 |
| A second, to another prefix | 9.7 s | 6.2 s | 63 |
| `--verify` from S3 | 5.8 s | 4.3 s | 90 |
| Backup to a folder | 30.7 s | 10.0 s | 38 |

A worker reads its own copy, checks its CRC, and computes an MD5 for the store and a SHA-256 for the signature. Those two digests bound it at a few hundred MB/s a core.

## Under faults

`check backup` takes backups beside five writers while machines are killed and paused, and restores the last one that met a fault. It has found no bug yet.

It doesn't use the load of `check faults`. Those clients remove a version as soon as the next is stored, and one that is removed during a backup may be left out, so almost nothing could be required.
Here each document has one writer, which keeps twelve versions and never removes the latest. The backup's moment is unknown, but is no earlier than the start of any write that it has. Whatever was acknowledged before that must be there too, in every document.

| Planted fault | The checker said |
|---|---|
| The index is written before the files | a killed backup got `BAD_BACKUP`, not `NO_SUCH_BACKUP` |
| A document's oldest version is left out | `version 1 is missing` |
| A document's IDs are left out | a repeated update made a second version |

## What appends keep for the catalog's backups

A backup of the data needs none of it: it holds its versions only while it copies. A restore of the catalog alone still does, since it reads the workers' files. That is the only restore which keeps query IDs, and the way back from an upgrade.
To end the keeping, a restored catalog could list such versions as lost, and have `restore --document` bring them back.
