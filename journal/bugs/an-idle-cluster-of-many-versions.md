# An idle cluster of many versions used four cores

**Found by** a tester of limits: 4.3 cores with 95,000 versions of one row on three workers, and small ingests fell from 195 to 60 a second.

**Cause,** by reading. Every 5 s, and after each commit, the healer had each worker list every folder. Each of five coordinators did the same once a minute, and listed the top folder every 5 s. The view sorted all placements for each caller.

**Fix, in part.** While all is well, each of those looks rests in proportion to the versions (`Pace`), so its share of a core stops growing. A change of members, a restarted worker, a corrupt file or a file that is short of copies ends the rest. The sorted list is kept until the view changes.

**Measured.** With 10,282 versions, five voters and three workers used 0.81 cores, and 0.62 in the next 50 s: 0.06 to 0.09 each. That is over the aim of half a core. There was no time to store 95,000, or to run the release beside it, so the gain is not measured, and no test guards it.

**Left.** The scrub takes up to a tenth of a core on each worker by design. The converter and the guesser of projections have no such rest.

**Cost.** With 95,000 versions, a file that was deleted by hand, or an aborted upload's drafts, may go unnoticed for 95 s, and with a million for 17 minutes.
