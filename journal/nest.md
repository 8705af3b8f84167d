# Trees from rows, and answers as documents

Times are from three vCPUs of an AMD EPYC VM at a load of 75 to 170, which four workers of 256 MiB shared with five catalog nodes. *The chain* is `bench nest`'s: 4 million shuffled rows of 50 bytes.
Options marked *reasoned* were compared on paper, and not built.

## The problem

Dumps come as flat rows with a parent's id, on which no query can give a thread's depth. The target is 100,000 rows a second a core, on 300 million rows in any order, with a chain within twice a bushy tree.
Storing an answer as a document took an export and an ingest through the client.

## One way from workers to a version

Both commands run an ordinary query that stores its rows, and end with tasks that each write one slice of *text* and give it to the ingest's tokenizer (`Passage`, `Assembly`). Sealing, copies, keys and conditions are then the ingest's own.
Feeding `TokenSink` directly would save the text, but needs a second player of rows. Tokenizing proved to be 1% of a nest, and writing the rows' text 10%.

A slice knows neither its offset nor its depth. It starts at a guessed boundary, as a range of an upload does, and the coordinator shifts the reports afterwards.

## Where the rounds keep their records

| Option (reasoned) | A lost worker costs | Verdict |
|---|---|---|
| The queries' [shuffle](one-shuffle.md) | its share of every earlier round, found 40 rounds deep; so nothing can be freed before the end | Sends each byte once. But its driver is tied to a plan's sinks, and its tasks run on the queries' threads |
| The same with checkpoints | the rounds since the last | Two mechanisms |
| The results' sort | its running tasks | 3.6 µs a row for each of some 14 moves of a row's records |
| **Partitions on the results' shelf** (`Spool`) | its running tasks | Chosen. Checksums, hedged reads, quotas and freeing exist. It costs three synced copies: the network and files are 32% of the workers' time |

So this is a second, small way to partition records, beside the shuffle. A task writes to 64 buckets at most, and more partitions take another round, or 300 million rows would have millions of tiny blocks.
Tasks go out as an ingest's do, and not through the queries' scheduler: they take seconds and must give way. The price is that a slow task isn't hedged.

## Ranking

| Option (reasoned) | Records moved, for N links |
|---|---|
| Pointer jumping | N log N |
| Independent sets, with state that stays and messages to neighbours | 3N states and 2N messages down, and it needs predecessors |
| Sparse rulers, whose waves walk the list | N messages, but k ln N rounds for one ruler in k, and stateless tasks read their state again in each |
| **Send each leg to whichever of its ends has the greater hash** | 3N down, N notes, 3N up. An event that beats both neighbours gets both of its legs. One stream, no predecessors, and one routine for a range, a round and the last task |

- **Weights are bytes, not events.** A rank is then an offset in the text, so slices are even whatever the rows' sizes, and the last step copies and doesn't sort. For that every JSON row has a comma, and a first child's is blanked.
- **A range links its own siblings first,** and sends one record for each parent. A star has as many records for its hub as there are ranges.
- **Each range has an entrance** with no text, so the roots of all ranges chain without a global step.
- **A cycle names a row that is on it.** Its tour also visits what hangs below it, so the least row would often be innocent. A leg carries its unmatched opens and closes, and the outermost open is on the cycle.

## What it takes, and what each change gained

| The chain, warm | Wall s | Workers' CPU s | Query threads' share |
|---|---|---|---|
| First (the second run after a start) | 36.8 | 85 | 20% |
| Rows serialized once and not twice, labels decoded once; hash bits in the index of events | 33.8 to 36.6 | 73 to 76 | 12% |
| With other changes on the main line; three runs in turn with the next row | 30.2 to 40.2 | 70 to 82 | |
| A shuffled tree with four children a node | 23.5 to 31.6 | 57 to 69 | |

By the profiles serializing fell from 4.2 µs a row to 2.3. The hash bits gained nothing that we could see: the search had 1.0 µs a row before and after.
`--into` of the same rows took 10.6 s, and 23 of the workers' CPU, in one run.

**The target is missed here:** 33,000 to 57,000 rows a second a core by the clock, and 49,000 to 71,000 by the workers' CPU. The chain takes 1.2 to 1.3 times the bushy tree. The first nest after a start takes twice as long.
We had reckoned on 6 µs a row, and it is 18. Of that the network and files have 32%, the steps 23%, the query 12%, the collector's threads 14%, and compression, tokenizing and sealing 11%.
A worker marks its heap about once a second, since tasks' large arrays come on top of 60 MB that it keeps. The barriers that each marking arms took another 7%.

With 1 million rows in tasks of 12,000, so that buckets were split and ranking had a dozen rounds, a worker was killed in one run and paused in another. The trees were right, and neither run started again.

**300 million rows don't fit one host:** at the 270 bytes a row that the disks held at most, they need 80 GB. The largest checked run is 20 million.

## At 20 million rows

One run of the chain, the first after a start, took 104 s and gave the right tree. Seven workers of 256 MiB shared seven vCPUs with the catalog, on a host at a load of 80.
That is 27,500 rows a second a core, about what a first nest of 4 million gives, so nothing showed that grows faster than the rows.
Reading took about 22 s, matching 16, ranking 39, placing 14, writing 7 and sealing 4. The target allows 29 s for all, so no one stage explains the miss.

Three costs grew with the number of workers. They were found by reading the code, and are gone: teams are kept, a worker caches the list, and a read shuffles only the holders.

- Each round deals the teams again (`Assembly.teams`), in 16 × workers × workers steps on the coordinator: 4 million at 500.
- Each task carries the list of all workers once for each of its two to five shelves, and the coordinator parses and builds each anew (`StoredResults.addressNow`).
- Each read of a block shuffles that list, to choose among three holders (`WorkerShelf.read`).

## On a quiet host

10 million rows of the chain, on 8 workers of one thread and 256 MiB, on a VM with 32 vCPUs. Three runs of each build, in turn. Seconds:

| | e50a172d | 75f734b4, without those three costs |
|---|---|---|
| The first nest after a start | 44.2, 43.1, 46.2 | 44.9, 42.8, 43.5 |
| The next | 27.1, 27.3, 28.1 | 25.5, 27.0, 24.7 |

So eight workers gain about 6%, and **the target is missed twofold**: 46,000 to 51,000 rows a second a core. Reading takes about 4 s, matching 4, ranking 10, placing 4, and writing and sealing 2.
We had blamed the busy host for much of the miss, and that was wrong.

A profile of 3 million rows, on four warm workers of 512 MiB, has 14.5 µs of CPU a row, and no function with over 5% of it (`EventIndex.find`):

| | Share |
|---|---|
| The rounds' own steps; contraction and expansion among them | 27%; 10% and 5% |
| The query that lists and serializes the rows | 15% |
| The network's threads | 10% |
| The compiler, though it was the fourth nest | 10% |
| Writing the shelf's files | 7% |

Even with ranking for free, the other stages would take 15 s of the 12.5 that the target allows. So we left it: reaching the target takes fewer moves of each row's text and no synced copies, which is another design.

## Left, in order

1. `bench nest --rows 300000000 --worker-heap 256MiB` on a real cluster.
2. Reuse tasks' large arrays, and those of the shelf's files.
3. Expansion sends every known offset again in each round, which is 2N records of the 7N.
4. Tasks that are smaller than the processor's cache would need a shuffle whose cost doesn't grow with their number.
5. Record the spools in the catalog, so that another coordinator can go on.
6. The coordinator keeps an index of every block, which is some millions for 100 GB of rows.
7. Rows over 256 KiB, and declarations of namespaces that stay on their elements, both need a reader other than `serialize`.

## The stages, as built

| Stage | What the workers do |
|---|---|
| reading | run a query, and store its rows. For a nest, those are each row's id, its parent's id and its text |
| matching | bring each id together with its children, by hash. That tells every row's start and end what follows it in the new text, which makes one list: the tree's Euler tour |
| ranking | find each link's offset in the text. A round joins a third of the links to their neighbours, whatever the tree's shape, until one task can hold the rest; as many rounds then undo that. Links within one task's rows take no round |
| placing | send each row to its offset |
| writing, sealing | make chunks of the text, as in an ingest |

Work is linear in the rows, and 300 million would take 20 rounds of ranking each way. A task takes up to 131,072 rows (`-Dspinecut.nest.taskRows` on coordinators) or 8 MiB, and needs about 25 MB of heap.
What a round makes is kept on three machines until it has been read, so a lost worker costs only the tasks that it was running. A task that takes far longer than the others is also given to another worker. After a lost coordinator, the clients start the work again on another.
