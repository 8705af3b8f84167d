# An independent check of the promises

A model that wrote none of the code checked these promises from outside, with its own clients and its own answers, in Python.

## Method

Each scenario starts with data that a5670f57 stored, on five voters and five or six workers, all separate processes.

- **Load.** After an upgrade at rest, eleven HTTP clients run for 240 s, with faults on two machines at a time. The record is checked afterwards.
- **Users.** The cluster is backed up, and upgraded while a client writes and queries. Then the launcher and the Python and Java clients run, while nodes are killed and paused and files are damaged.

| Promise | Check |
|---|---|
| Durable; back to three copies | Files on two workers are deleted, cut, emptied, zeroed or lengthened, twice. After the repair two disks are destroyed, and the documents are queried |
| Exact; fresh; once | Answers and exports equal the model's for the versions named: joins over documents, collections, reuse, repeated IDs, and files dropped from the page cache |
| No second version; no lost update; appends add up | Racing and repeated appends, also under a node and with `If-Match`; `nest` and `--into` |
| One table; only retryable errors | Sorted CSV, Arrow and Parquet results from CSV, JSON Lines and Parquet sources, through each client |
| A lost worker's fetch is taken over | Two workers are killed during each of two ingests from S3 |
| Tokens hold | Limited and expiring tokens, with reuse of an administrator's answers allowed |
| Conversion ends; compaction keeps answers | `status`, the nodes' logs, and queries afterwards |
| Recovers unattended; operations end | The cluster is whole after each fault; a drain and SIGTERM end |
| Removed files are freed | The workers' folders after `rm` |
| Restore is safe | A backup from before the upgrade: newer chunks keep three copies, tokens are revoked, and a later ID is refused |

Not checked: one source, results last (beyond downloads under faults), no late change, only lost tasks run again, groups are freed, fair admission, no collapse, deadlines, no silent rollback, and suspended retentions.

## On 61857593

No answer was wrong, and nothing was lost. Both scenarios failed one check.

- Load had 2,720 right answers. Conversion had not ended when the load did.
- In Users, only `query -o parquet` through the launcher failed, which was known. `rm` took the disks from 43 MB to 3.4 MB.

The check on conversion wants 327 chunks converted by the end of the load, at 60 KB/s a core: 1/175 of the default. It had failed twice before, with 77 and 93 chunks left.
This time every chunk was written under load. But one new chunk then had no readable copy, after two workers had been drained and emptied and two had had bits flipped.
Probably the healer doesn't look after new files before the switch. The conversion wrote them again, and ended 12 s after the load.
That is lost time, for which the promise has no bound, and no stall. There was no control run without faults.

## On 0e3961ba

The same scripts, seeds and limits gave this. A fault's line has its nodes, the seconds until the cluster was whole, and what was left to convert.

```
upgraded {'versionsLeft': 5, 'chunksLeft': 328, 'olderNodes': []}
term ['c2', 'w2', 'c5', 'w5'] 28 {'versionsLeft': 2, 'chunksLeft': 317, 'olderNodes': []}
cut ['c5', 'w5', 'w6'] 12 {'versionsLeft': 2, 'chunksLeft': 289, 'olderNodes': []}
drain ['c4', 'w4', 'w6'] 16 {'versionsLeft': 1, 'chunksLeft': 249, 'olderNodes': []}
flip ['c3', 'w3', 'c5', 'w5'] 8 {'versionsLeft': 1, 'chunksLeft': 198, 'olderNodes': []}
pause ['c3', 'w3', 'w6'] 2 {'versionsLeft': 1, 'chunksLeft': 189, 'olderNodes': []}
deaf ['c3', 'w3', 'c5', 'w5'] 4 {'versionsLeft': 1, 'chunksLeft': 174, 'olderNodes': []}
kill ['c4', 'w4', 'c2', 'w2'] 24 {'versionsLeft': 1, 'chunksLeft': 119, 'olderNodes': []}
kill-all ['w6', 'c5', 'w5'] 27 {'versionsLeft': 1, 'chunksLeft': 179, 'olderNodes': []}
wipe ['w6', 'c3', 'w3'] 43 {'versionsLeft': 1, 'chunksLeft': 55, 'olderNodes': []}
waited 0
read back
ended
BROKEN error STUCK ({'k': 'write', 'doc': 'j1', 'op': 'o503', 'n': 40, 'target': 'o308-708', 'append': True, 'match': None, 't0': 47341.2133927, 't1': 47547.261154109, 'st': 0, 'v': None, 'error': {'code': 'STUCK', 'message': ''}},)
BROKEN error STUCK ({'k': 'write', 'doc': 'x1', 'op': 'o779', 'n': 1500, 'target': None, 'append': False, 'match': None, 't0': 47370.190406432, 't1': 47586.719303322, 'st': 0, 'v': None, 'error': {'code': 'STUCK', 'message': ''}},)
BROKEN error SOURCE_UNAVAILABLE ({'k': 'write', 'doc': 'j0', 'op': 'o1119', 'n': 700, 'target': 'o419-5', 'append': True, 'match': None, 't0': 47405.335936345, 't1': 47606.559609776, 'st': 503, 'v': None, 'error': {'code': 'SOURCE_UNAVAILABLE', 'message': "s3://data/o1119/0.json can't be read: the server answered 500", 'retryable': True}},)
BROKEN error STUCK ({'k': 'write', 'doc': 'j1', 'op': 'o1277', 'n': 700, 'target': 'last', 'append': True, 'match': '9', 't0': 47423.107290915, 't1': 47637.264466361, 'st': 0, 'v': None, 'error': {'code': 'STUCK', 'message': ''}},)
3182 {'201 ': 130, '200 ': 1683, '0 ': 1112, '503 SHUTTING_DOWN': 1, '404 NO_SUCH_DOCUMENT': 48, '202 ': 25, '403 NAME_NOT_ALLOWED': 16, '401 TOKEN_EXPIRED': 22, '404 NO_SUCH_VERSION': 115, '503 MANIFEST_UNAVAILABLE': 2, '400 BAD_TARGET': 1, '~https': 11, '~s3': 4, '503 SOURCE_UNAVAILABLE': 4, '503 CATALOG_UNAVAILABLE': 8}
files left 4
answers checked 1964 with retries 5 hedges 172 BROKEN {'error STUCK': 3, 'error SOURCE_UNAVAILABLE': 1}
257 BROKEN
257 {('one version a write', True): 81, ('exact across the upgrade', True): 35, ('old version exact', True): 35, ('workers died within a fetch', True): 2, ('py table', True): 16, ('java table', True): 17, ('py export', True): 16, ('fetch exact', True): 2, ('client succeeds', False): 5, ('conversion ends under load', True): 1, ('exact on damaged disks', True): 6, ('cli table', True): 4, ('compaction happens', True): 1, ('compacted exact', True): 3, ('repaired copies alone are exact', True): 7, ('rm frees the disks', True): 1, ('restore revokes tokens', True): 1, ('no second answer', True): 1, ('a backup from before conversion restores', True): 1, ('numbers rise after a restore', True): 1, ('rm frees after a restore', True): 1, ('restore deletes nothing newer', True): 1} {'201 ': 38, '200 ': 147, '0 ': 29, '401 TOKEN_INVALID': 1, '410 ID_PREDATES_RESTORE': 1}
257 BROKEN
```

Both scenarios **failed**, though no answer was wrong and nothing acknowledged was lost. Conversion ended under load in both.

- `query -o parquet` through the launcher still exited with 70, five times of five.
- Four writes got no success in 200 s. For at least one, the test's S3 server was answering 500.
- Four files of temporary rows were left 75 s after the last `rm`. A dead coordinator's may stay for five minutes, and the run didn't wait for that.

The S3 server's log later showed that it couldn't read any of those four objects. The stuck writers left the later faults with few writes. The launcher is [fixed](bugs/cli-parquet-without-arrows-flags.md), but this check wasn't repeated after that.
