# What a call costs when its tasks cost nothing

**Problem.** Tasks were about to fall from milliseconds to tens of microseconds. `bench calls` runs supersteps of empty tasks through the real
scheduler, TLS and pools, all in one process. It showed about 2 µs a task and 300 to 600 µs a *call*, both ends together. A
call has 16 to 120 tasks, so the call was the cost, and it is what grows with the cluster.

The profile of a lone query was flat: waking and parking threads 14%, sending 10%, headers and trailers 12%, spinning on locks 7%, and
4% for a stack trace that every call made as it ended well.

`bench calls --workers 64 --queries 4 --tasks 16 --seconds 8` in a JVM held to four processors, twice in turn, on a 32-core VM at a load average near 40:

| Step | CPU µs a call |
|---|---|
| as found | 288, 301 |
| 1. turns of several tasks, fewer wake-ups, no stack trace | 220, 264 |
| 2. one stream for each coordinator and worker | 174, 187 |

1. A thread takes about half a millisecond of tasks at once, and so takes the locks once for them all. Chunks that an index rules out cost nothing and
   their neighbours may cost much, so it gives the rest back after a millisecond.
2. Calls, hints and cancellations are messages on a stream that stays open. Flow control is then by coordinator, so one that is paused
   leaves a megabyte on each worker, and not two for each of its calls.

**A wrong guess.** We expected step 2 to halve a lone query's cost. With 16 workers and one query it gave 12% (386 to 338 µs): there every message wakes
a sleeping thread, which on this VM costs more than all of HTTP/2. It pays under load, where messages share a write.

## Merging

A hint used to make the network's thread merge the results in hand, and the thread that sends signs of life merged too, so a large merge looked like silence.
Now only task threads merge, with no lock held. A batch that falls due goes empty once, and the next task to end takes the results along.

## What is left

At full size (`bench full-size --documents 8 --workers 500 --task-millis 0`, before these steps) a query took 150 ms of CPU without any network. By the profile the scheduler's
objects for each chunk are about as much of that as the driver's reading and solving. Sending tasks and results as columns might save a fifth, and was not built.
