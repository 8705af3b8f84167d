# No cold cliff

**Problem.** A vector kernel is 10 to 50 times slower until the optimizing compiler has got to it. A restarted worker took its full share at
once, so every query waited for it, and after a whole restart the first query took over 10 s. The warm-up knew no realistic records.

## Making the warm-up unnecessary: an AOT cache

Tried again, on the warm-up itself: a JVM held to two processors, on a busy 32-core VM, pairs side by side or one after the other.

| | First round, s | 25 rounds, CPU s | of which compiling |
|---|---|---|---|
| no cache | 7.6 | 47 | 16 |
| an AOT cache, trained on these very rounds | 6.8 | 46 | 16 |
| the Vector API's classes on the boot class path in place of its module, while training | 13.8 | 107 | 33 |
| the same, with the cache | 9.1 | 89 | 23 |

JDK 25 keeps no module graph in the cache when an incubator module is loaded, and we saw no gain from its profiles. Without the module the cache
helps, but rounds stayed three times as slow; we suppose that the intrinsics were off. And the cache holds no compiled code, which is the cost. Rejected.

## Keeping queries away until it is over

- A worker's heartbeat says that it is warming, and the balancer then takes it for all but infinitely slow. We chose that over shunning it, so that the same
  rule serves one cold worker, most of them or all. Afterwards it counts as 3 times slower, fading over 5 s, since real documents find code that the samples missed.
- The warm-up ends when the compilers have had under 35% of three rounds' time. At 15% it took 36 to 48 s, most of it for Netty and the query compiler.
- Only 23% of its own time had been in tasks. Planning and the network took the rest, so each task now runs four times.
- A whole restart has no warm copy. Nodes then serve cold, which beats refusing. Only `up` waits, and only if a large document is stored.
- A node used to listen only after a whole round, which took 90 s with eight JVMs on two cores. It now waits 6 s at most.
- A coordinator's warm-up goes through HTTP, on a private port and catalog. With five coordinators each sees under a query a second, and would stay interpreted for minutes.

## Measured

The samples use four of the generator's schemas, with queries of their own. To measure we took the other four (`map`, `commits`, `entities` and `clades`), and
asked each of their 28 forms once after a restart, and then six times more. The extra wait is the first less the least of the last three.

| | First query | Median form | Worst form |
|---|---|---|---|
| one host, 3 workers of 2 threads, 600 MB a document, after `up` had waited 50 s; with the 15% rule, and none of the later changes | 205 ms | 27 | 393 |
| 16 machines of 2 cores, 2 to 4 GB a document, 65 s after all were killed and started | 204 | 65 | 301 |

Queries before the warm-up has ended were not measured. It took one machine 24 s, and a slow one the full 60.

## Faults, and a wrong guess

On those 16 machines, `bench busy-hour --size 8GB --rate 12 --no-reingest --seconds 135`, one run. An extra wait is a wait less its form's median, and these
are the worst in the ten seconds around each event. With no fault they were 43 to 128 ms.

| Event | Worst extra wait, ms |
|---|---|
| a worker killed | 117 |
| it is back, and warming | **592** |
| a worker paused for 5 s | 148 |
| two workers destroyed | 169 |
| their repair, which ended 41 s after the loss, most of it the wait for them to return | 278, on the restarted worker as it took up its share |

We had first taken a warming worker for 50 times slower, which is what its kernels are. That left it one small task now and then, and
one took 678 ms: a cold task's cost doesn't go with its size. It now keeps none. That change is tested only in the simulation.

Repair was not changed. It gives way to queries, and so is quicker now that they are cheaper.
