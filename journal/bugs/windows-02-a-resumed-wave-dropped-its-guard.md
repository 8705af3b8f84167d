# windows/02: a resumed superstep dropped a task's guard

**Found by** a model testing the clients, by reading. It was reproduced in a test with real connections, and not on separate processes.

**How it showed.** Two workers die in turn with a task, so the third gets it guarded. If that one's connection then breaks, the superstep is resumed, and the task goes out unguarded.

**Cause.** Each wave has new slots, and only a slot knew its losses.

**Fix.** `ClusterExecutor` carries the suspect tasks from wave to wave. Three mere resets look like two deaths until pings tell them apart, and a suspect merge of groups restarts its query.
So while a task is suspect, the next wave waits for the other workers' answers, within the 3 s that it had for the first.

**Cost.** After three resets in turn, the wait is for the second worker that answers, and not the first. After two deaths and a reset it is 3 s. Neither was timed on a cluster.

**Left.** A single loss is not carried over: it may be a reset that no ping has cleared yet. A task that ended one worker silently, and lost its connections to both others, starts the next wave at none.

**Tests.** `ClusterExecutorTest.aTaskThatEndedTwoWorkersStaysGuardedWhenItsSuperstepIsResumed`, and `oneThatOnlyLostThreeConnectionsIsNotGuardedThen` against false suspicion.
