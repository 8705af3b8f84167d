# Appends waited for their turn unfairly

**Found by** a model testing compaction. One append took 77 s while later ones took 8 to 27, and the catalog's log grew by 16,000 entries in four minutes.

**Cause.** Each coordinator asked for one lease every 25 ms, and each question is an entry in the log. The coordinator that had just had the turn asked first, and mostly won again.
The others saw no movement, went ahead together after 20 s, and all but one did their work in vain.

**Fix.** The coordinators stand in a line of five leases, and each leaves its place only once it has the one ahead. Moving up restarts the 20 s. The pause between questions grows with the wait, to half a second.
It uses the catalog's existing command, so no format changes.

| Five coordinators, simulated | Before | After |
|---|---|---|
| the most appends that began while one waited, at 0.1 s each | 63 | at most 10 |
| appends at work at once, at 8 s each | 5 | 1 |
| calls to the catalog a second, at 2 s each | 76 | 40 |

**Rejected.** A queue in the catalog's state would end the polling, but needs a new command and its replay rules. With one waiting place, all but two coordinators would still race.

**Cost.** An append that waits for nobody makes four lease commands for two, and waits for one more. After a long append, the next starts up to an eighth of that time late, and half a second at most. Beyond five coordinators, the rest vie for the last place.

**Test.** `TurnsTest`. The run that showed the 77 s was not repeated.
