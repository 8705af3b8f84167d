# known/2: a task that crashes its JVM can end two workers (narrowed, open)

**Found by** a model reading the journal and the manual against the brief.

**How it shows.** A worker names its running tasks as it dies. In 5 of 30 trials of a crash in Java code that word was missed, and the kernel's OOM killer allows none. The task then goes unguarded to a second copy.
No query that crashes a JVM is known.

**Cause, now shown.** With another thread asking for collections, a crash in Java code has no last word. The collection waits for the crashed thread, and every other thread for the collection.

**Fixed: it could end all three.** Such a worker is silent for a second before its connections close. So the task was hedged to the second copy after 0.1 s and to the third after 0.2 s, before any death had been counted.
A hedge for silence now counts like a retry after a death, in whichever order the two die. While both are silent the last copy waits, for up to 3 s, and is then told to guard the task.
The cost is that wait, if two workers pause in turn under one task, and 2 ms for each hedge for silence.

**Open: the second worker,** and every worker if every chunk has the fault. At the moment of the hedge, a JVM that crashed at a safepoint looks like a paused one, and one that the kernel killed like `kill -9`.

| Option | Verdict |
|---|---|
| Guard after one loss | every ordinary death would run that worker's share in one cold process, a task at a time. That process can't hold or fetch groups either, so an exchange would start over |
| Have the crashing thread's own report reach the coordinator | it needs no safepoint, but would be plain text on a connection between nodes |
| A parent process that reports | it needs its own TLS connection to each coordinator, so a second JVM for each worker, and still can't tell the OOM killer from an operator |
| Take silence and then a closed connection for a crash | it would pass `LastWordTest`, which never hedges, and spare no real worker: the hedge leaves after 0.1 s, long before the connection closes. Not built for that reason |
| Hold the hedge back until the worker is seen to die or not | every pause and partition would cost seconds, and the kernel's killer would still look like `kill -9`, after which the same test demands no guard |
| A thread that waits in one native call, such as `splice`, for the crash report | it needs no safepoint, but can't encrypt what it sends, and does nothing for the kernel's killer |
| Run all tasks and their runs in a child process | the only one that covers every case. It is a redesign of the worker, and wasn't begun |

**Tests.** `SchedulerTest.aTaskThatSilencesEachWorkerBeforeItDiesIsGuardedOnTheLastCopy`. `LastWordTest.soItDoesIfTheCrashMeetsACollection` has the crash in Java code again, and is expected to fail.
