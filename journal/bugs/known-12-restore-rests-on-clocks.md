# known/12: after a restore, *Once* rested on clients' clocks

**Found by** reading the design. The manual told the operator to check the clocks first.

**How it showed.** A client whose clock is ahead makes a UUID of version 7, and is answered after the backup. A restore comes before the time in that ID. The ID then passed as new, and could get a second answer.

**Cause.** A restored catalog could tell a new ID from a forgotten one only by comparing the time in it with its own.

**Fix.** Something has to survive the loss of every voter, and the witnesses do. A leader notes the times in the IDs that it takes, as at most eight spans, and tells them to its panel with each entry.
If an ID is over a second ahead of its clock, the reply waits for that. A restored catalog hears the spans with the testimonies, and refuses any UUID whose time is in one.
A worker's first call to the restored catalog carries its spans, and it serves no task before that call. So a query that was pinned before a late witness spoke is expired before it can be answered.

| Rejected | Why |
|---|---|
| Only IDs with the epoch's prefix | It needs no clock at all, but after a restore it shuts out every released client for good |
| Refusing IDs from the future | After the restore it only narrows the gap, since the retry may come late. Before it, a leader whose clock jumps back would refuse everybody |
| Random IDs in the bundled clients, which a restored catalog always refuses and they retry with the prefix | A caller who has seen the ID can't be given another, and the manual says that these IDs pass |
| One high-water mark | A single ID from the year 2100 would bar every UUID after a restore |
| Spans that reach some seconds past each ID, to spare the wait | They would bar honest IDs in those seconds |
| Joining the oldest spans first | With nine IDs from an hour ahead, that joins them to the present |
| Closing the gap with least of it in the future | It was built, and [barred years](catalog2-01-ids-barred-for-years.md) |

**Cost.** A query or ingest from a clock that is over a second ahead waits for the panel: a round trip and a sync, or 0.3 s if a witness is paused. If such a client was busy until the loss,
other clients' UUIDs may be refused for as long after it as that clock was ahead, and need the prefix. The witness's file has a second version, of 431 bytes. An earlier release ignores it with a warning. It holds from catalog format 3.

**The rest.** Only eight spans were kept, so a ninth far-off ID could get a second answer. Now no time is dropped. Beyond eight spans, gaps of up to a minute are closed, and gaps in the past. Other spans are kept, up to 1,024, which only hashes reach.
The gap that is closed is the shortest *beside its distance from the present*, so hashes are joined centuries ahead, and the time that a wrong clock skipped stays free. A witness with over 16 spans may outgrow its sector, and then replaces its file, which a full disk stops.
Since past times are kept too, a drill that is put to use later learns from the workers which IDs the live cluster took meanwhile. A leader that died at once left an ID unnoted, so reading an ID now notes it as well.
Clients that made an ID which their caller never sees try once more with the prefix.

**Left.** It rests on one witness of the panel surviving. If the leader's clock was ahead as well, the IDs of the last half second are not noted. IDs that an earlier release took are unknown.
The console, an ingest from a pipe, and Java's `QueryRequest.of` and `Upload.of` don't retry with the prefix.

**Test.** `RollbackTest.aRestoredCatalogLearns…`, `IdSpansTest`, and two in `CatalogStateTest`. One of those was the expected failure. It had no witness, so that only the first two rejected fixes could pass it, and it now has one. `RollbackTest.anIdThatNoWitness…`, `IdsTest`, and `test_only_an_id_of_its_own…` in Python.
`RollbackTest.anIdFromAClockThatRanAhead…` loses every witness, and asserts the limit.

**Why that has no fix.** Take an ID with the time T. In one run a client whose clock is ahead uses it after the backup, and all voters and witnesses are lost. In the other they are lost too, and a client with a right clock makes it at T, after the restore.
When it arrives at T, the backup and every disk that is left can be the same in both. The released manual says that it passes in the second run, so it passes in the first.
That leaves refusing it at its first use, for being ahead of the leader's clock. But then a leader whose clock jumps back refuses everybody, and clocks may jump within the budget. Losing every voter and witness is far outside it.
