# Leads

Suspicions that models testing the system had no time for. None has a script. They were read in the code and not run, unless marked *seen*, which means once.

## Answers
- *Seen:* in Arrow, a list of JSON leaves of mixed types has whole node objects as cells. The command line's CSV has no heading for an empty table.
- *Seen:* `TOO_MANY_DIGITS` for a computed number points at no place.
- Plans near 40,000 operators on small heaps; a piece past `Stretches.MAX_TOTALS`; faults aimed at the repeated pass of settled groups.
- Whether workers with different vector widths seal the same bytes.

## Exchanges and results
- *Seen:* 5 of 819 runs had no reply within 25 s of continuous resets. One cause is fixed, and the symptom isn't shown to be gone.
- Without room, each page of a download costs several runs (`SiftedPages`).

## Catalog and operations
- A leader that only coordinators can't call stays leader.
- `catalog status` may list a drill's voters.
- After a restore, `drain --wait` may call a worker drained that holds the only copies, until the healer has found them.
- A query that ends with `DEADLINE_EXCEEDED` and isn't cancelled keeps a trimmed version for a week.
- *Seen:* the ID of a version that was removed before the upgrade still reports that version, if the document has a later one.
- Revoking one's own token gives 401 if the first reply is lost.
- Each renewal of a pin carries the query's parameters, and 100,000 UUIDs in many queries have overloaded the catalog.
- Local clusters: `up --port` on a copy ignores the original's port; a copy whose original is then moved keeps its URLs; `catalog --config` on a copy reaches the original; `down` after `mv` stops nothing. `up` has not been tried under a power cut.

## Not covered
The console and HTTPS since their fixes; torn writes; a power cut in a snapshot's transfer; expiry; the systemd unit; patterns on very long values; hang-ups over TLS.
