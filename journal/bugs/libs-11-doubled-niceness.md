# libs/11: a fetch's threads ran at niceness 10

**Found by** a model testing the use of libraries and outside services.

**Symptom.** Threads that tokenize had a tenth of a contested core, not a quarter, if a fetch had started them.

**Cause.** `nice` adds to what a thread inherits, and a reader of one `BackgroundThreads` starts the threads of another.

**Fix.** A thread that one of these threads starts leaves its niceness alone.

**Cost.** None.

**Test.** `BackgroundThreadsTest.threadsThatStartOneAnotherAreEquallyNice`.
