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
| One high-water mark | A single ID from the year 2100 would bar every UUID after a restore |
| Spans that reach some seconds past each ID, to spare the wait | They would bar honest IDs in those seconds |
| Joining the oldest spans first | With nine IDs from an hour ahead, that joins them to the present |
| Closing the gap with least of it in the future | It was built, and [barred years](catalog2-01-ids-barred-for-years.md) |

**Cost.** A query or ingest from a clock that is over a second ahead waits for the panel: a round trip and a sync, or 0.3 s if a witness is paused. If such a client was busy until the loss,
other clients' UUIDs may be refused for as long after it as that clock was ahead, and need the prefix. The witness's file has a second version, of 431 bytes. An earlier release ignores it with a warning. It holds from catalog format 3.

**Left.** Of IDs from ahead that lie over a minute apart, only the nearest eight are remembered, and the others can still get a second answer. `IdSpansTest.everyId…` is expected to fail. It also rests on one witness of the panel surviving. If the leader's clock was ahead as well, the IDs of the last half second are not noted. IDs that an earlier release took are unknown.

**Test.** `RollbackTest.aRestoredCatalogLearns…`, `IdSpansTest`, and two in `CatalogStateTest`. One of those was the expected failure. It had no witness, so that only the first two rejected fixes could pass it, and it now has one.
