# The main number, on unseen questions

**The question, which only real machines answer.** What is the busy hour's p99 on 30 workers of one core, with sets 3 to 5 at 1 GB a core, beside that of a5670f57?
One host can't tell: the nine documents have about 150 GB, its workers share one page cache, and it has no network. The target is 250 ms, and 1 s in a burst.

**Setting it up,** with `--seed 23 --size 30GB`: nine machines of 8 cores prepared a document each, in 1 to 6 minutes. Nine uploaders with `--parts 9` stored the two largest in about 2.5 minutes each.
The deep JSON Lines of 21 GB took up to 9 minutes, in which one uploader filled gaps (`Uploader.fill`) and the others waited. We didn't find why, and it would stop a run at full size. One uploader for each of the other six, side by side, took under 5 minutes.
