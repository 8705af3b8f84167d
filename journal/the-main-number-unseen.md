# The main number, on unseen questions

**The question, which only real machines answer.** What is the busy hour's p99 on 30 workers of one core, with sets 3 to 5 at 1 GB a core, beside that of a5670f57?
One host can't tell: the nine documents have about 150 GB, its workers share one page cache, and it has no network. The target is 250 ms, and 1 s in a burst.

The first run had a median of 1.6 s and a p99 of 23 s. [A worker's core](a-workers-core.md) has the causes, and a later run.

**Setting it up,** with `--seed 23 --size 30GB`: nine machines of 8 cores prepared a document each, in 1 to 6 minutes. Nine uploaders with `--parts 9` stored the two largest in about 2.5 minutes each.
The deep JSON Lines of 21 GB took up to 9 minutes, in which one uploader filled gaps (`Uploader.fill`) and the others waited. [Long lines were the cause](bugs/sources-01-long-lines-refute-ranges.md). One uploader for each of the other six, side by side, took under 5 minutes.

**The answer.** Without joins, beside an ingest, with `reuse=false`, for 150 s. Every answer was right. The builds ran on the same machines, but not in turn.

| | a5670f57, one run | 166226e9, two runs |
|---|---|---|
| p99 | 135 s | 27.6 and 23.2 s |
| Median | 53.5 s | 2.7 and 1.6 s |
| Task ms a GB; geometric mean of the forms | 870; 652 | 507 and 463; 337 and 279 |

Both builds saturate the cluster. The last run had 41 s of task time a second on 30 cores, and about 1,560 tasks a query, of which 11% were hedged. The dearest 5% of its queries took 45% of the task time, and the dearest 10% took 63%.
A worker of 4 GB stored about 5 GB. We had expected a mix like the one behind the release's 841 ms, which cost 70 ms a GB.
