# queries10/01: a page of first matches got 500

**Found by** a model testing queries.

**How it showed.** `for $x in //o return (//u[a = $x/a])[1]` was an internal error once a key had two values, in 0.4.0 too. `eval` failed only with `--limit`.

**Cause.** A short page reads only the nodes that it shows, by going back through the join. Those operators are made after the join's tables have dropped their unread columns. They read some of those, and brought in tables that had never been trimmed.

**Fix.** Every table is trimmed, and takes back what such an operator reads (`JoinTable.takeBack`). Trimming alone mended `[1]`, but not `[2]`.

**Cost.** None.

**Test.** `JoinsTest.aPageShowsOneMatchOfAKeyWithSeveralValues`.
