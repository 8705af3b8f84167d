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
