# Leads

Suspicions that models testing the system had no time for. None has a script. They were read in the code and not run, unless marked *seen*, which means once.

## Answers
- `matches` on a literal or a parameter runs while the query is planned, and hears no cancel. A huge pattern on 2 MB may take a minute.
- *Seen:* a condition of 30 comparisons between fields takes 7 s to be refused.
- *Seen:* `xs:integer(n)` of the JSON number 2.5 is `NOT_A_NUMBER`, though `xs:integer(2.5)` is 2.
- *Seen:* in Arrow, a list of JSON leaves of mixed types has whole node objects as cells. The command line's CSV has no heading for an empty table.
- *Seen:* `as xs:string*` on 300 numbers and `string-join(1 to 130, ',')` get `QUERY_TOO_COMPLEX`. `let $n := 2 return //n/ancestor::*[$n]` gets `NOT_LINEAR`.
- *Seen:* `TOO_MANY_DIGITS` for a computed number points at no place. `cp949` and `cp950` are refused.
- *Seen:* a step with a default after `reverse($n)` or `($n/b, $n/a)` is refused, which 65baa26b answered.
- Plans near 20,000 operators on small heaps; a piece past `Stretches.MAX_TOTALS`; faults aimed at the repeated pass of settled groups.
- Whether workers with different vector widths seal the same bytes.

## Exchanges and results
- *Seen:* 5 of 819 runs had no reply within 25 s of continuous resets. One cause is fixed, and the symptom isn't shown to be gone.
- Workers that refuse other workers but answer the coordinator are never marked dead, so storing may give `RESULT_UNAVAILABLE` for as long, with no fall back to pages.
- Sort keys that share 256 bytes make one merge, whose request may pass the limit on messages at several GB.
- Without room, each page of a download costs several runs (`SiftedPages`).
- *Seen:* `status` is clean while a stored result has no copy at all.
- Rows that the healer copies in are outside the shares of the disk (`ResultSpace`, `OpenFileRepairs`). Two coordinators that store one result count twice for an hour.
- One download can't find copies on workers that were added after it began.

## Storage and ingest
- On a read-only or really full disk every inventory fails a probe, so the worker scrubs everything with 30 s of rest, for good.
- One fill to a hung worker holds up the healer's whole pass.
- A file that is renamed away and then rewritten at the same length isn't noticed.
- An upload's admission doesn't count a window that grows for a long tag.
- A source that a client itself refuses leaves its drafts for 24 hours. An upload begun with `If-Match` keeps it when it is resumed without one.
- The manual says that a running ingest finishes after a revocation, but the command line's takes several requests.

## Catalog and operations
- A leader that only coordinators can't call stays leader.
- `LeaderCalls.isOwn` takes a result without a mark for its own, so a stopped drill could be followed. `catalog status` may list a drill's voters, and `Twins` tells a drill's worker to stop the live one of its name.
- A drill that is later promoted has its own start as its epoch, so IDs that the live cluster answered since would pass the fence.
- A fast clock's ID that is pinned and answered in one entry, by a leader that dies at once, is never noted by a witness.
- After a restore, `drain --wait` may call a worker drained that holds the only copies, until the healer has found them.
- A query that ends with `DEADLINE_EXCEEDED` and isn't cancelled keeps a trimmed version for a week.
- Unread bytes before the end of a connection hide that its client has left (`hasHungUp`).
- *Seen:* the ID of a version that was removed before the upgrade still reports that version, if the document has a later one.
- Revoking one's own token gives 401 if the first reply is lost.
- Each renewal of a pin carries the query's parameters, and 100,000 UUIDs in many queries have overloaded the catalog.
- Local clusters: `up --port` on a copy ignores the original's port; a copy whose original is then moved keeps its URLs; `catalog --config` on a copy reaches the original; `down` after `mv` stops nothing. `up` has not been tried under a power cut.

## Clients
- Over HTTPS, an attempt that is stuck in its handshake keeps a thread until the coordinator wakes.
- No client retries an ID of its own with the prefix that `ID_PREDATES_RESTORE` gives.
- *Seen:* with pandas 3, strings have the dtype `str`. `frame` gives a scalar date as a string.

## Not covered
The console and HTTPS since their fixes; torn writes; a power cut in a snapshot's transfer; expiry; the systemd unit; patterns on very long values; hang-ups over TLS.
