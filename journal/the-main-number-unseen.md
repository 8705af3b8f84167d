# The main number, on unseen questions

**The question, which only real machines answer.** What is the busy hour's p99 on 30 workers of one core, with sets 3 to 5 at 1 GB a core, beside that of a5670f57?
One host can't tell: the nine documents have about 150 GB, its workers share one page cache, and it has no network. The target is 250 ms, and 1 s in a burst.
