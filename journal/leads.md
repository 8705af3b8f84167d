# Leads

Suspicions that models testing the system had no time for. None has a script or a test. They were read in the code and not run, unless marked *seen*, which means once or twice.

## Answers
- *Seen:* in Arrow, a list of JSON leaves of mixed types has whole node objects as cells.
- *Seen:* `TOO_MANY_DIGITS` for a computed number points at no place.
- *Seen:* refused, with `STRING_TOO_LONG`, `(//body/string())[contains(., 'END')]` on a leaf of 300 KB; with `QUERY_TOO_COMPLEX`, some groups with 9 to 12 tests; with `UNSUPPORTED`, `sort(/shop/order ! (total, 0)[1])`, and a sorted group's first member over two `for`s in JSON.
- *Seen:* out of memory, `string-join` with a separator of 1.9 MB, and 14 comparisons before a `serialize(.)` on a thread 20,000 deep.
- A union of two wide windows under a further step, such as `../(P | F)/@k`, keeps a set for each row. So does a set that goes backward through a window.
- *Seen:* a chain of conditional nested `replace` calls is refused from 45 links. `=` against windows that jump, such as `following`, took up to ten times as long as in 889d63f6.
- Plans near 40,000 operators on small heaps; a piece past `Stretches.MAX_TOTALS`; faults aimed at the repeated pass of settled groups.
- Whether workers with different vector widths seal the same bytes.
- *Seen:* `position() != -1` is refused on paths that take only constants.
- *Seen:* a wildcard's memory still grows with operators times a tile's nodes. On 100 records of 2,000 keys, a median by key ran out of memory; that was before clients7/05 was fixed.
- *Seen:* under the tests' flaky workers, `for $n in //* group by $g := name($n), $h := $n/(string(.)) group by $g return [$g, string-join($h, '/'), $h[last()]]` on 2,000 records was still in `RunStore.merge` after a minute.

## Files and clients
- *Seen once:* of two appends at the same time with one ID and a failed `If-Match`, one got `UPLOAD_CLOSED` and not `VERSION_MISMATCH`. Neither was applied.
- *Seen:* refused, a gzip header whose extra field has no subfields; a file whose name isn't UTF-8, as "no such file".
- *Seen:* the command line's CSV has no heading for an empty table, and a page of mixed values and nodes takes its columns from its own rows.
- *Seen:* in Python, `timeout=inf` raises `OverflowError`, and `dtd="x.dtd"` an obscure `TypeError`.
- If a Java attempt is given up before its socket exists, `Attempt.abort` closes nothing, and a later handshake with a paused coordinator waits for up to a day.
- Ctrl-C while `query` writes rows leaves its stored result for an hour. The console shows runs of spaces in a JSON string as one.

## Exchanges and results
- *Seen:* in one run on a quiet host, `daily-users` of `bench keys` took 2.2 µs a post, five times its cost in one process. On 26 workers that shared four cores, 10 of 16 queries retried tasks with no fault.
- *Seen:* 5 of 819 runs had no reply within 25 s of continuous resets. One cause is fixed, and the symptom isn't shown to be gone.
- *Seen:* when too few workers take a result's rows, the retryable error is `CHUNK_UNAVAILABLE`, though copies are in reach.
- Without room, each page of a download costs several runs (`SiftedPages`).
- `WorkerShelf.put` tries one worker for each machine, though its neighbours may have room. With no spare machine, a worker that answers while its disk hangs holds task threads for 30 s.
- A task's single loss of a worker isn't carried into a resumed wave.
- If only the connection that carries rows is cut, the ping is answered, and puts wait for the keepalive.
- A repeated put counts twice in `ResultSpace`. With the spare files of repeated merges, that could give `NO_ROOM_FOR_RESULT` near a user's share.
- *Seen:* deleting the result of a query that is still queued with `?store=true` doesn't keep it from storing its rows (mixed8/04). We left that: there is no result yet, and a cancel stops it.
- A storing that keeps failing, or an export that keeps resuming, holds a removed version for as long as it is retried.
- `Roster.team` may acknowledge a version on two racks for 30 s after one worker's brief failure.

## Ingest and export
- *Seen:* a commit that races an abort gets `NO_SOURCE` after up to 20 s, not `UPLOAD_CLOSED`.
- *Seen:* tight polling of a committed upload's status delays `rm` and `keep`.
- A compressed pipe that is damaged, and not just cut short, keeps its drafts for a day.
- An export's hold may lapse while it waits for memory.

## Catalog and operations
- *Seen:* after a flood of queries, a removed document's files were still there. That fits the hold of ten minutes for unanswered queries, but nobody waited it out.
- *Seen:* a voter with its log but no snapshot stays `recovering`, and doesn't say why.
- *Seen:* a voter that is killed while it takes a snapshot leaves a `.tmp` folder. Without `up`, a worker whose folder is deleted under it shows as `full` until it is restarted, and one that lacks only `holdings` shows as `up` and fails each write.
- *Seen:* going back to 65baa26b by a restore, after one by this release, makes version numbers fall. None was given twice.
- `Witnesses.hear` doesn't ask `isStranger`. `VoterAddresses.isOwn` compares addresses as text.
- `spinecut_accepts_ingest` stays 1 while the catalog has no leader. A repeated `forget` or `drain` may not get its first reply if the worker has registered again since.
- A voter with a damaged snapshot stops, though it could fetch a sound one.
- *Seen:* some flips near the end of a table pass a snapshot's check, with no harm shown. Where the system's messages are translated, a check that runs out of file descriptors counts as damage.
- The lease clock runs during a hearing. One rolled-back voter and two that missed a revocation would let that token read `status` while nobody leads.
- *Seen:* a version's files were still there 90 s after its removal, probably held by the tester's own abandoned queries.
- `drain --wait` may stay with a coordinator that is out of touch. A worker that takes a stopped voter's `id` replaces its record.
- A leader that only coordinators can't call stays leader.
- `catalog status` may list a drill's voters. A second restore of one file gives the voters the same IDs as the first.
- An ingest in the first seconds after a restore may go by the backup's labels.
- A coordinator that starts with fewer than three voters in reach refuses `status`, since it can't know of revocations. On a catalog of many GB their check of a token may miss its deadline.
- `IdSpans` closes gaps by the witness's clock, and 1,000 hash-like IDs add 18 KB to each command.
- A query that ends with `DEADLINE_EXCEEDED` and isn't cancelled keeps a trimmed version for a week.
- *Seen:* the ID of a version that was removed before the upgrade still reports that version, if the document has a later one.
- Revoking one's own token gives 401 if the first reply is lost, and a caller's retry of a token's creation makes a second token.
- A request's audit line is written when it ends, so a SIGKILL can leave none for a removal.
- Each renewal of a pin carries the query's parameters, and 100,000 UUIDs in many queries have overloaded the catalog.
- Local clusters: `up --port` on a copy ignores the original's port; a copy whose original is then moved keeps its URLs; `catalog --config` on a copy reaches the original; `down` after `mv` stops nothing. `up` has not been tried under a power cut. `workers` doesn't restart workers of another build.

## Tests
- `Voter.close` and `Chore.close` interrupt their threads but don't wait for them, so a last write could meet the deletion of a test's folder. Several tests of consensus assume that the leader stays. Neither failed in about 18,000 runs of single tests.

## After the first fixes of 0.7.0

Some were read before later fixes, and may be gone.

**Backups and restores**
- After a mistaken `rm`, a feed makes the document again. `restore --document` then replaces its acknowledged appends, whose IDs still get 201. After `rm --version` of the only version, a feed starts again with no retention.
- A cluster on a restored catalog knows the live one's uploads, so its `--keep` counts the live one's backups as its own.
- *Seen:* a name that is given up before any of it is staged, and stored anew, gets version 1 again.
- A restore's documents may go on appearing for 30 s after its command is killed. A takeover after the last one may say `CLUSTER_NOT_EMPTY` if one has had an append.
- Switching a restore to another `--backup` frees its names for a moment.
- Files that no index names are never deleted, not even by `--keep 1` after a purge.
- No load of the checker breaks off a whole restore.

**Purges and nodes**
- Each of a purge's rounds takes every worker's whole inventory, and there may be a round for each append.
- A purge also frees what was kept for catalog backups that were taken after it began.
- `RewrittenChunks` has one `Spill` for all rounds. An interrupt in a write would close it for the later ones.
- `HeapStrikes` names a request by user, method, path and key. Two innocent ones without a key could earn the final `COORDINATOR_OUT_OF_MEMORY`.
- *Seen:* beside 30 appenders and purges, the catalog's log grew by 400 entries a second for 15 requests.
- *Seen:* 30 revocations cut ten writers' appends from 450 to 88 in 22 s, on two cores. Each may halve a batch again and again.
- An update gives way at each transfer, so beside steady queries it may outlast its turn sooner than in 0.6.0.

**Values and tables**
- An update's check of names can take a name from another document inside a recursive function.
- Racing first appends of CSV skip the check of names that differ in case. An interrupted one may get `SOURCE_CHANGED` after a rival.
- *Seen:* `--no-header` refuses semicolons beside a time such as `10:00:00,123`, and names `--delimiter`.
- *Seen:* `[x = 'N/A' or json-type(x) = 'null']` and `sum(/json/*/(n otherwise */n))` were right, and are refused. `l/_ = 'N/A'` isn't refused once any other list has a string.
- *Seen:* `edit-distance('abc', $q)` is empty if `$q` is `''`, and 3 for the literal.
- *Seen:* a user's projection fails with `TOO_MANY_ITEMS` if a few rows have lists of 9,000 items.
- *Seen:* Java sends `(double) 0.1f` as 0.10000000149011612 in silence, and refuses `Duration` and `LocalTime`. Its `rows` drops the query's hints.

## Not covered
- Under faults: Parquet; read-ahead with a full or hung disk, or short of memory; forwarded rows at their default thresholds, which take more workers than a test has.
Real power cuts; a power cut in a snapshot's transfer; expiry at the default lengths; the systemd unit; the alerts in Prometheus; hang-ups over TLS; pandas 3; several machines.
