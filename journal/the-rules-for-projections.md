# The rules for projections

**Problem.** The manual listed every threshold by which the cluster chooses, reads and builds projections, and users couldn't find the few rules that they need.
It now has those, and this entry keeps the thresholds as they were first set. [Choosing projections](choosing-projections.md) and [quick builds](quick-builds.md) have the reasons.

| Decision | Rule |
|---|---|
| Guessing | Up to two: for a member that refers to other records, and for one with many values that repeat. They have the twelve columns that take least room, give way to every query, and are given up first |
| Choosing after a query | It took 50 ms of task time, and either 100 ms a GB, as the last of its form did, or 50 ms a GB while it exchanged rows, took three passes, sent the coordinator 1 MiB or read a guess. On a guess its time counts tenfold |
| Literals in a chosen key | Separators, dates' pictures, positions and lengths up to 64, and a divisor. None if the query has parameters |
| Columns without predicates | The commonest first, and narrow members of wider objects down to four levels. None whose name has a prefix or isn't an XML name. A list is taken whole if its type varies, or for over six attributes |
| The budget | With 85% taken, a new one is built only if it would save more than one that is there. Its size is known only then, so the budget can be exceeded for some seconds. One given up for room may return after a day |
| Unused ones | Not built for a new version after a week without a reader, or after an hour if the last build began within that. They may be chosen again at once |
| The source or the copy | After two queries of a form on a projection, the source is tried once in the background, for at most twice as long. The source is then read while its latest run was clearly cheaper. A projection under four times as dear is tried again after 4 queries, and then ever more rarely, since its runs may have been cold |
| Misleading names | If names may make a query misleading, as an array in an array does, a coordinator reads them first, once for each form and version |
| The order of builds | Three automatic builds survey the document together, and go on one by one, by their queries' cost times their uses, waiting two minutes at most. One more may begin after five minutes, or if it saves twice as much |
| Faults | The sort has one copy, so a build starts again if that is lost or a worker drains. The next try waits 2 s, and twice as long each time. A coordinator leaves an unreadable projection alone for 30 s |
| Changing documents | A new version stops an automatic build. The next waits until the document has stood still for 2 s, or after two in a row for four times as long as the last took. Files go 10 s after their version or a newer build |
