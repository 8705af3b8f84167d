# An independent check of the promises

A model that wrote none of the code checked [the promises](../docs/reference/promises.md) from outside, with its own clients and its own answers, in Python.
They include the brief's: three copies before an ingest is acknowledged, two losses survived, one exact version, freshness, one answer for an ID, and only retryable errors.

## Method

Five voters and six workers run as separate processes on six machines, which share four cores and one network namespace. Every request and reply is recorded with its times, and the record is judged afterwards.

1. a5670f57 stores seven documents of up to 20,000 rows, a deep one among them, and one result. Clients query, export and ingest.
2. All nodes are stopped and started on the new build, while the clients go on.
3. Seventeen clients run through seven rounds of faults. Files are dropped from the page cache every few seconds, and conversion is slowed so that it lasts into the faults.
4. Two machines are destroyed, and versions, answers and the old result are read back. Then everything is removed.

| Seeds | Rounds |
|---|---|
| Odd | kill and pause; an empty disk and one from before the upgrade; a partition and damaged files; a flood and a kill; a drain beside a machine that can't be called; short pauses and kills; pauses while a machine warms up |
| Even | a drain beside a machine that has lost half of its links; a pause and a machine that can't call; two damaged disks; two old disks; a flood and a kill; short pauses and kills; all nodes killed |

Damaged files are deleted, cut, zeroed or have a bit flipped. Some coordinators exchange groups from 300 keys, and one also forwards them. Two workers spill. Repair begins after 6 s.
The nodes have only the first tier of the JIT compiler, and the serial collector. S3 is SeaweedFS, and DuckDB writes and reads the Parquet.

| Promise | Check |
|---|---|
| Exact | About 50 kinds of query equal the model on the versions named: filters, deep paths, groups of many keys, ranked groups, medians, and joins over up to three documents. Three of five readers allow reuse |
| Fresh | There was a moment, between the request and its reply, at which all the versions named could have been the latest. A removed version is not seen |
| Once; deadlines hold | IDs are raced, repeated, cancelled, given another text, or given 20 ms and then sent again |
| Durable; appends add up; conversion ends | Exports equal the model byte for byte, through conversion and compaction. Appends race, go under any node, and come from CSV, Parquet and S3. `nest` and `--into` are exported too |
| No second version; one source; no lost update | Writes are sent twice at once, with `If-Match`, and again with other bytes. Every version number belongs to exactly one write |
| One table; results last | Pages and ranges through any coordinator, CSV and Parquet through the launcher, and CSV through the Python client. A result is read after `rm` |
| Only retryable errors | Any error that the request didn't earn is a retryable 429 or 503, and every request ends within 150 s |
| Fair admission; no collapse | 120 connections flood a coordinator, as one user and then as 40. Each gets a reply. One user's flood gets no other refused |
| Tokens hold | A token for some documents sees no others, even after an administrator has asked the same. Revoked and expired ones are refused everywhere |
| No late change | A removal is sent again with its ticket, after a new version |
| Back to three copies; recovers unattended; operations end | The cluster is whole within 180 s of each round. At the end each file has three equal copies on the disks |
| Removed files and groups are freed | The workers' folders, and the metric of held groups, at the end |

Seven faults were forged into one record: a wrong sum, a stale version in a join, a second answer, a second version, a shifted range, a wrong tree and a 429 without `Retry-After`. Each was caught.

**Not checked:** only lost tasks run again; no silent rollback; restore; the speed on chains; full or hung disks, power cuts and clocks; Arrow and the Java client; and broadcasts that need 25 workers.
The cores allow only a few answers a second, so a rare race could be missed.

## Runs

| Build | Seed | Right answers | Outcome |
|---|---|---|---|
| 420c9b3b | 1, with nine rounds | 1,582 | **Failed**: `UPLOAD_CLOSED`, below. Seven exports also differed, because the check's Parquet files had doubles where it meant integers |
| 98b7b2fb | 2 | 818 | **Failed** by the check's own faults: those files again, and two invalid queries |
| 948a0374 | 4 | 616 | Passed |
| e7eb8657 | 5 | 1,005 | **Failed**: `UPLOAD_CLOSED` |
| 2512c871 | 6 | 77 | **Failed**: six requests didn't end in 150 s, and the cluster wasn't whole in 180 s after the second round |
| 59b3b815 | 6 | 920 | **Failed**: one `nest` didn't end in 150 s |
| 5a0d343b, the final engine | 1 | 1,209 | **Failed** by the check's own fault: it didn't expect three `PATH_TOO_DEEP`. Those paths had over 7,000 steps, and the documented limit is 4,096. All else held |

No answer that could be judged was wrong, and nothing acknowledged was lost. The last run had 360 answers to joins, 73 with `path` or a group's neighbours, 97 writes, 15 compactions and four nests. The even rounds were not run on that build.

The run on 2512c871 was probably starved. Even a5670f57 took 94 s for the first step, not 40, and other programs were using the same cores, at a higher priority. The same seed got past that round once they had left.
Three appends that the clients had given up then committed, so answers on those versions couldn't be judged. Three more runs were broken off for slowness, and not judged.

The `nest` on 59b3b815 had run for about 50 s when all nodes were killed. It [started again](../docs/reference/slow-cases.md#slow-cases) some 30 s later, and was in its last stage at the limit. The promises put no bound on that.

## Finds

| What | How it showed | State |
|---|---|---|
| A write with `If-Match` that is in flight twice, and loses its race, got `UPLOAD_CLOSED` in place of `VERSION_MISMATCH` | Twice under faults. With no faults, in 15 of 80 replies when sent twice, and in none of 20 when sent once | [Fixed](bugs/uploads-twin-of-a-failed-condition.md): none of 80 on 5a0d343b |
| Four wrong assumptions about the Parquet and S3 libraries, of which one changed data and one leaked threads | [From their source, and a mock](library-assumptions.md#parquet-csv-and-s3) | Fixed, and tried again on 5a0d343b |

## Whether changed tests are as strict

| Test | Verdict |
|---|---|
| `Trial` | Stricter. It no longer excuses an error in a join's later key, and compares the nodes at fault across documents |
| `Limits` | Stricter. It excuses fewer `MISLEADING_PATH` errors |
| `JoinsTest`, `ManyWorkersTest`, `ConversionTest`, `SchedulerTest` | Cases were only added |
| The storage simulation's `Client` | Stricter. Only an append may now end because its version was removed |
| The fault checker | It keeps every check, limit and seed. Its two new clients draw their seeds last |
| `AdmissionTest`, `PracticeTest`, `RunStoreTest` | The same assertions, on new signatures |
| `SentRowsTest`, `BucketRunTest` | Rewritten for columns, and **weaker** in one way: they had values of up to 200,000 bytes, and now have none over 90 |
| `RebootTest` | Its first change would have passed if the default never awaited a reboot. It now pins that default too |

## The check before this one

It had other scripts, and ran on 61857593 and 0e3961ba. No answer was wrong, and nothing acknowledged was lost. It also restored a backup from before the upgrade, and used the Java client. But both runs failed:

- `query -o parquet` exited with 70 through the launcher. That is [fixed](bugs/cli-parquet-without-arrows-flags.md), and passed in the runs above.
- On 61857593 a slowed conversion ended 12 s after the load, since a new chunk had lost its copies before the switch. The healer now looks after those.
- On 0e3961ba four writes were stuck because the S3 server couldn't read their objects. Each object is now read back before it is used.
- Four files of temporary rows were left 75 s after the last `rm`. A dead coordinator's may stay for five minutes. The runs above set that to 30 s, and none was left.
