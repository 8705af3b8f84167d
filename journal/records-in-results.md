# JSON records in results

**The problem.** `/json/_[id = 7]`, the first query of most users, printed a position and `"text":""`. A download of such rows held nothing of them, and `[$r/id, $r/tags]` was an error.

| Option | Verdict |
|---|---|
| Plan each such node as `serialize(.)` | That put the whole query on the expanded view: 179 ms for a look-up that takes under 2 |
| Let the client export each listed subtree | A request a row, and a download would no longer outlive its version. Not built |
| **Let `Serialization` expand only the tiles that it writes from** | Chosen. It finds a row there by its rank, so the rest of the plan stays on lanes. `serialize` gains the same |

A page needs only a value's start, and a download all of it. Both are the start of a recording, at two lengths, so the mark for "too long" went, and the player closes what a cut left open.

Whole values that lie inside one another repeat each other. `serialize` refuses any nesting. A listing takes 32 levels, since threads are rarely deeper and such downloads worked before.

CPU ms on one thread of a busy VM, the best of 25 runs, on 200 MB of events (288,364 records):

| | a5670f57, with no values | Now |
|---|---|---|
| a look-up of one record | 1.5 | 3.5 |
| `serialize` of that | 179 | 6.7 |
| the first 20 that pass a filter | 8.6 | 11.1 |
| the first 1,000, whole | 20 | 387 |

No query gained a pass. **A tile costs 2 to 3 ms however few of its records are shown,** since its expanded view opens every column. Reading one row's cells from the lanes would mend that.

**A wrong guess.** The limit on a value's length was first a check in the plan. Checks see all rows, so a sorted page of 1,000 wrote out every record, and took 3.7 s. The reader of the page now refuses, without naming the node.

**Left.** In a group, a path to an array or object is still an error. The Java client gives the JSON text, and doesn't parse it.
