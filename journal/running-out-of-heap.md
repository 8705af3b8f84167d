# Refusing a query before the heap runs out

Nodes run with `ExitOnOutOfMemoryError`, and a task whose worker dies goes to the other copies. So one
query that exhausts a heap could take down every worker that it touches.

## The stated limits didn't prevent it

Each limit bounds one thing, and memory is their product. Four queries inside every limit ended a 128 MB
process with four threads: 100 products of an attribute in one predicate, 240,000 groups with 20 sums each,
a `replace` that makes a 250 KB string 250 times as long, and 100,000 sums of 7,800 digits.
A coordinator also held every chunk's partial groups or sorted rows until the last had come.

## Options

- **Tighter limits.** They would have to suit the smallest heap with the most threads, and would refuse
  ordinary queries on a large one. Not built.
- **Catching `OutOfMemoryError`.** It may strike a network or Raft thread instead. Not built.
- **Counting each query's bytes.** Every structure needs an exact size and a release, and one that is
  forgotten still ends the process. Not built.
- **Looking at the real heap**, which was chosen. Code that grows announces a rough size, and about once
  for each 512 KB announced, `Heap` reads the old generation's use. Past 90% it collects, and refuses if
  more than 82% is still in use. That leaves queries room beside an ingest that has taken its whole budget.

## Whose fault it is

The task that finds the heap full may be an innocent one. So a worker drops its caches and runs the task
again, alone. Only if that fails too, and a third of the old generation is free once it has let go, is the
query refused for good. This also answers a query that fits on one thread but not on eight. A coordinator
stops the query that has received the most.

That rule once blamed three ordinary queries in 495: an ingest had filled the heap, and let go just in time. Now the
task must also have allocated a quarter of the old generation itself, by the JVM's count for its thread.

## Merging as results arrive

A slot's one result now goes straight to the query's thread, which merges it, and the driver refuses a second result for a
task. So a coordinator holds the merged groups, not every chunk's.

Hundreds of workers can still outrun one merging thread. Three ways to hold them back were weighed on paper:

| Option | Verdict |
|---|---|
| gRPC's flow control | a held-back call looks silent and gets hedged, and the results pile up on the workers |
| always sending tasks in waves | a further round trip for every grouping query, however small its results |
| calling off the remaining tasks once an eighth of the heap is waiting, then waves of the size that fitted | chosen: it costs nothing until it is needed, and then only the tasks in flight |

## What it costs

`QUERY_OUT_OF_MEMORY` depends on the heap's size, unlike every other error of a query. It depends on the cut only through one
task's needs and the pieces' summaries. The ledger still gives an ID one outcome. A million groups with two totals, sorted,
were refused by a coordinator of 256 MB, and answered by `eval` in 384 MB.

## Two queries that still ended workers

Both were within every limit. With four workers of 256 MB:

| Query | Before | Cause |
|---|---|---|
| `count(//@a/tokenize(., " "))` on one attribute of 16 MB | three workers ended, as the task went from copy to copy | the list of words was announced only once it was whole |
| `count(/json/_[ref = /json/_[v >= 1]/id])` on 800,000 UUIDs | one query ended all four, and four at once ended three | the 30 MB set was in the network's buffers, the parser's, the message and a copy of that, none of them announced |

At 900,000 the set was over the largest message, and the query failed as if every copy were out of reach.

Announcing those two would have left the kind. What changed:

- **Choke points.** Every Java string made of data, every message buffer and every array of the tile readers now announces
  itself, so `Heap` moved down to the `tree` module.
- **A look is not a reservation.** Threads could each see room for one large array. A large announcement is now held until
  its thread has allocated that much, by the JVM's own count, so still nothing has to be given back. It also counts the young
  generation, where the other threads' new arrays are.
- **Parcels.** Anything over 256 KB is announced in a call, and moves in parts once its receiver has made the array.
- **Workers and coordinators survive an `OutOfMemoryError` in a query's work.** We had rejected that as the only defence, and still do.
  As a second one it turns a forgotten announcement into a refused query. A large array fails in the thread that asked for it; if any other
  thread is ended, so is the process. Voters still exit at once. A class whose initializer is struck stays broken until a restart, and its tasks go to other copies.

| How to move a large message | Verdict |
|---|---|
| Raise the largest message | the copies stay, and four calls multiply them |
| Parts on a two-way stream, held back by flow control | each held stream still has its window in direct memory, and an ordinary call could no longer close its side at once |
| **A call for each part** | chosen: ordinary calls are unchanged, and a transfer has one part in flight. It costs a round trip for each 512 KB |

## A task that kills its worker some other way

A coordinator can't tell that from `kill -9`, and the task of a killed worker must be running again within milliseconds.

| Option | Verdict |
|---|---|
| Run every retry in a process of its own | a JVM's start and cold kernels on each ordinary failure, against a budget of 500 ms |
| Never try the last copy | the client retries, through another coordinator, and that one tries it |
| **A process of its own after two deaths in turn** | chosen. The second worker sends a batch before it starts, so two machines lost at once don't count |

So a crash of the JVM itself can cost two workers, and not the last copy. It isn't guarded if every chunk has the fault, since
all workers then get it first-hand, nor if the task was hedged to all copies before the first died.

We looked again for a way to spare the second worker, and found none short of running every task outside the worker's process. A dying JVM falls silent before
its sockets close, so the task is hedged as for a pause, before any last word could arrive. To guard that hedge is to guard every hedge.

## The last word

That last claim was wrong, and had never been tried. A crashing HotSpot stops only the thread that crashed. The others run on while it writes its report, for about 70 ms,
unless a safepoint is asked for, which the crashed thread never reaches. So `LastWord` watches for the report's file, and the worker then ends each call that has a running task with
`WORKER_CRASHED`. One such loss makes a task suspect. A worker that halts because another thread ran out of heap says the same first.

A task wrote to address 0 in a warm worker that collected about every 60 ms, under the usual hedging, on a loaded host:

| | Guarded on the second copy | The task's result came after |
|---|---|---|
| before | 0 of 5 | 81 to 172 ms, when the socket closed |
| with the last word | 25 of 30 | 24 to 42 ms in 24 of the 30 |
| and `-XX:OnError=sleep 1`, which keeps the dying process alive | 24 of 25 | 33 to 66 ms in 23 of them |
| the same in a worker that had run nothing, with no hedging | 20 of 25 | |

The misses are probably safepoints and handshakes: the file appears only after the JVM has printed the crashed frame, and cold code loads classes. We didn't confirm that.
The first version of `LastWordTest` crashed in Java code, and so failed now and then. It now crashes in native code, which holds up no safepoint.

**So the design's invariant still doesn't hold in every case.** A crash that meets a safepoint, and the kernel's killer of processes that take too much memory, look like `kill -9`, and fall back on the rule of two deaths.

| Option for the rest | Verdict |
|---|---|
| Guard every retry and hedge | it would hold, but each ordinary failure would wait for a JVM to start and for cold kernels |
| `-XX:OnError`, or a parent that reads the exit status | immune to safepoints, but it speaks after the report, about when the hedge leaves, and needs a way of its own to every coordinator |
| Run all tasks outside the worker's process | it would hold, since the worker would outlive its tasks. It doubles the processes and copies every input and output. Not built |

The price is that the innocent calls that were running at a crash are answered by cold processes too.
