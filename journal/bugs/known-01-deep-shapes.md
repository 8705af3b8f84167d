# known/1 and seen/05: some queries take far longer on a chain (open)

**Found by** a model reading the journal and the manual against the brief, and by one that timed queries at 64 workers.

**How it shows.** Chain over balanced, on 1 GB at 64 workers on one busy host, two runs each: a group by depth 40 and 57, distinct depths 33 and 34, `=` in a window of 20 ancestors 4.3 and 4.5.
A page of `//_/sum((.//*)[1]/w)` took 3.0, and eleven other queries 0.9 to 1.7. The brief allows 2. [The hunt](../hunting-for-deep-shapes.md#what-remains) has the cases on one core.

**Cause.** For the first two, a chain has a key for each level, and a balanced tree a few dozen. The others have causes of their own.

**Not attempted yet.** No test shows it: a ratio of times doesn't fail every time, so a test would have to count work.
