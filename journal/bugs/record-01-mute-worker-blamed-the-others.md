# record/01: a worker that couldn't call out had all the sound ones given up

**Found by** a model checking clients' records under faults. With one of five workers' outgoing connections refused, a distinct count failed again and
again with `INPUT_LOST`, naming every worker but that one.

**Cause.** A task that can't fetch names the holder, and the driver believed it. The holder's runs were made again and it got no more partitions, until
the faulty worker was the only reducer left.

**Fix.** A report now names the reader too, and says whether the holder itself owned up. If it didn't, `Losses` has the coordinator ping the holder. One that
is silent is given up as before. If it answers, the reader is passed over instead, until a third reader complains or no other can run the task.

Deciding from the reports alone was tried on paper. With two dead holders among four workers it passed over both live readers, and left only the dead to choose from.

**Cost.** A paused holder that fewer than three readers report is given up one ping later: 150 ms at first. A holder that was only slow now often keeps its runs.
The task's message changed, so the engine's version rose.

**Test.** `CutOffWorkersTest`.
