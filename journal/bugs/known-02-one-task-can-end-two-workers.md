# known/2: a task that crashes its JVM can end two workers or more (open)

**Found by** a model reading the journal and the manual against the brief.

**How it shows.** A worker names its running tasks as it dies. In 5 of 30 trials of a crash in Java code that word was missed, and the kernel's OOM killer allows none. The task then goes unguarded to a second copy.
No query that crashes a JVM is known.

**Not attempted yet.** `LastWordTest` still has its weaker crash, in native code. The miss is not repeatable, so no test is marked as expected to fail.
