# Leads

Suspicions that models testing the system had no time for. None has a script. They were read in the code and not run, unless marked *seen*, which means once.

## Answers
- *Seen:* `sort((3, -1, 2))`, or `order by` over a list parameter with a negative number or a Boolean, is `UNSUPPORTED` (`Flwors.isListOfLiterals`).
- *Seen:* a sorted sequence refuses `[position() > 100000]`, though the limit reads "up to 100,000 from either end" (`Tables.window`).
- *Seen:* a key or a distinct value loses a JSON number's spelling, so `string(n) = distinct-values(//n)` is false for `1.50`.
- The first separator counts toward a node's `string-join` limit, and a character beyond U+FFFF counts twice (`Joins`, `Datum.characters`).
- A pattern that runs on the coordinator, as on a parameter, hears no cancel, and a huge one on 2 MB may take a minute.
- *Seen:* `/f/h/count(for $w in distinct-values(p/tokenize(@t)) return …)` and, in a group of words, `$w = $p/g` get `TOO_MANY_ITEMS` past 4,096.
- Whether workers with different vector widths seal the same bytes.

## Exchanges and results
- `ExchangingExecutor.Avoiding` removes a blamed holder's copies, and doesn't merely rank them last. With the other two on full or hung disks, a task has nowhere to go.
- A fetch has no deadline while its holder answers pings, so a holder whose *reads* hang may hold a query until its timeout (`SentFetch`).
- *Seen:* 5 of 819 runs with 8 or 9 supersteps had no reply within 25 s of continuous resets.
- `WorkerShelf.put` accepts a sorted result's unmerged runs with one copy, where the manual says two.
- After a retryable fault in storing, `store=true` records the answer without its rows and frees the pin. If retention then removes the version, the rows get a final 404 (`Storing.firstPage`).
- Rows that the healer copies in are outside the shares of the disk (`ResultSpace`, `OpenFileRepairs`). Two coordinators that store one result count twice for an hour.
- A long query may go on writing rows to a worker that `status` has called `drained`. One download can't find copies on workers that were added after it began.
- A draining worker that is down, with the only copy of a result's file, shows as `drained` and can be forgotten.

## Storage and ingest
- On a read-only or really full disk every inventory fails a probe, so the worker scrubs everything with 30 s of rest, for good.
- The scrub's and the inventories' probes share the name `partial-probe` without a lock, and could fail a sound disk for a moment.
- `Census.tick` walks all open files at every tick, on each coordinator: try a large upload on a small heap.
- The healer's lease is renewed on its own thread, so a pass that hangs keeps it.
- A crafted DTD may cost a coordinator's thread minutes, and a parameter reference that is spliced across the end of an entity isn't counted.
- A file that is renamed away and then rewritten at the same length isn't noticed.

## Catalog and operations
- `EpochFence` lets a coordinator through while its catalog has format 1, as for a moment in a drill from a backup of 0.1.0. `Twins` tells a drill's worker to stop the live one of its name.
- `Arrivals` assumes that no client gives up within 2 s, but the released client fails over after 0.6 s, so its `keep` can still run twice.
- *Seen:* the ID of a version that was removed before the upgrade still reports that version, if the document has a later one.
- Revoking one's own token gives 401 if the first reply is lost.
- *Seen:* `catalog backup LINK` replaces a symbolic link, and leaves its target stale. `catalog replace NO-SUCH-NAME ADDRESS-OF-A-VOTER` exits 0. `workers` on a used worker's file puts new workers inside its `data/`.
- A restore with `catalog` settings that are stale after a `replace` gives the voters different founders.
- After a leak, a fresh `init` prints an admin token that the existing catalog doesn't know, and leaves the old tokens valid.
- `ClassArchive` renames its file into place without a sync. `up` has not been tried under a power cut.

## Clients
- `ResumingStream`: a caller that reads on after "the document has a new version" gets the new version's bytes.
- Over HTTPS, an attempt that is stuck in its handshake keeps a thread until the coordinator wakes.
- *Seen* in Python: a `Fraction` as a parameter, and an ingest `id` outside Latin-1, raise errors that are no `SpinecutError`. With pandas 3, strings have the dtype `str`. The scalar -2^63 is an `object`.
- `frame` rounds a column of whole numbers over 15 digits if it has a NaN. *Seen:* `query -o arrow` prints a scalar as text.

## Not covered
Torn writes; a power cut in a snapshot's transfer; `--part`; expiry; the systemd unit; `override` under load; floods of pages or exports; faults in the exchange as it now is; patterns on very long values; hang-ups over TLS.
