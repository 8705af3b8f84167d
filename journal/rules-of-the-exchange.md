# The rules of the exchange

[The manual](../docs/internals/exchange.md) says how the exchange works. These are its exact rules and thresholds, as of 0.6.0. The reasons are under [exchanging groups](exchange.md) and [joins](joins.md).

## Groups

| Step | Where | What |
|---|---|---|
| Keep | each task | Once its worker has seen 10,000 distinct keys in the pass (fewer on many workers), or groups of 2 MB, a task keeps its groups as **runs**: packed columns, in the order of a hash of the keys. It returns a **receipt** for them. Where keys hardly repeat, it leaves finding the repeats to the merge |
| Count | coordinator | It takes one receipt for each task, and estimates the keys. It then fixes the **partitions**: ranges of the hash, as many as the keys and their bytes call for |
| Forward | some tasks, if it saves time | Each copies one wide range of the hash from a few workers' runs into runs of its own. See [below](../docs/internals/exchange.md#two-hops) |
| Merge | a task for each partition | It asks the workers that it is told of for that range of exactly the runs that counted. A worker first merges its rows if that should save about a third of them. It sends numbers and ids without the bits that they share, and compresses other text, except on loopback |
| Evaluate | the same task | It filters, totals, ranks or stores the partition's groups. If that makes many groups again, they are kept in turn |

Each round of merging or forwarding adds two supersteps. The query is [pinned](../docs/internals/scheduling.md#a-querys-life) before the first. A later round over the same groups
finds them merged, if they fit in memory. Partitions go to the workers that hold the query's runs. If nearly all do, the rest get some too, unless they are warming up.

| Query | What is partitioned |
|---|---|
| a distinct count in each group | the pairs of group and value, and then their counts by group. So one large group is spread over all workers |
| a median in each group | each group's numbers if they are few, or else a histogram of up to 2,048 buckets. Further passes look only at the groups that it leaves open |
| `[@ref = //x/@id]`, or a group's value used by its members | the table, if it takes over 8 MB. Each task returns the keys that it would look up, each partition answers its own, and the tasks run again |
| such a test on groups or distinct values, or a median in a second `group by` | the same, with partitions asking. If the groups are few, the coordinator has them, and asks |

A page that shows few of many groups is [ranked first](late-columns.md). A distinct count, median or greatest string that only the page shows is then computed for its groups alone, in one more pass.
The first receipts tell whether that pays. If so the query starts again, and `stats.timeline` begins with a pass that was cut short.

Groups by a count of ancestors or descendants, with or without other keys, mostly avoid the exchange on a document with one long spine. Each piece filters, totals and ranks the groups that only it has,
and the coordinator checks that no other piece has their keys. If one does, the query runs again in the usual way. A task may hold 24 MB of totals for this.

## Joins

| Step | What |
|---|---|
| Compare | A pass counts each side's rows in one tile in 16, and finds the keys that very many rows have |
| Filter | If the smaller side has at most 4 million rows, a pass makes a Bloom filter of its keys. That keeps most of the other side's rows out of the exchange, and skips its tiles and chunks: by each key if there are at most 500, and otherwise by their range. Every worker gets the whole filter, so past 50,000 keys it has 16, 8 or 4 bits a key, or is left out, as the rows that it saves each worker warrant. Rows whose key is `null` or empty aren't counted, and if they are common they are exchanged only if the other side has such a key |
| Total | For a count or a sum, each side is totalled by key, and the totals meet. For `let` or a predicate, the matches are totalled by key and looked up |
| Or list | One round counts the pairs. In the next, each partition makes its own, a block at a time, and filters, totals, groups or stores them. A key with very many rows is cut into slices, which go to different partitions, each with the other side's rows for that key. If the sample has missed one, its partition stops at 24 MB, and the query runs again and first counts every key, with the bytes that its rows carry. Rows carry their positions only if the query sees the pairs' order |

A test such as `//a[@k = //b/@k]` compares and filters in the same way, whichever side is smaller, and then looks keys up in the set. A set of over 3 to 8 MB, the less the more workers share the rows, isn't sent to them.
Instead the keys that pass its filter are exchanged, and the few that turn out not to be in the set are sent, which makes the filter exact. Only a set with no filter is asked by each task.

If a join's second side is in a much smaller document, the first side looks its match up where it lies, and none of its rows is exchanged. A row with two matches makes the query run again with pairs.

## Two hops

If every partition called every worker, 500 workers would make 250,000 calls, however few the keys. So the coordinator reckons what those calls would cost, and
what forwarding would. To forward, it cuts the workers into bands and the hash into ranges. One task gathers each range of each band, and a partition then calls one
worker for each band. With much data each worker gathers ranges of its own and then merges them, so a row is sent once. The answers to look-ups reach their chunks in the same way. With few keys this is a tree: each band's rows are merged before they go on.

| Calls, on 9 million posts in 2,011 chunks | 30 workers | 64 | 240 | 500 | 1,000 |
|---|---|---|---|---|---|
| about 4,000 groups | 290 | 170 | 530 | 1,100 | 2,100 |
| distinct ids | 1,700 | 4,000 | 5,300 | 14,000 | 20,000 |
| `[@ref = //x/@id]` | 8,000 | 8,600 | 26,000 | 52,000 | 110,000 |

These are counted with all workers in one process, as `ManyWorkersTest` does, and vary with a query's random seed.

A table for look-ups of up to 8 MB goes to every worker. If there are 25 or more and that makes over 16 MB, the coordinator cuts it into up to 32 stripes and sends each to four or more workers, in a superstep, and all fetch the stripes from those. Filters travel in the same way.

A connection between two workers costs as much as a hundred calls. So each worker connects to all others in the background, to one every 150 ms, and keeps about 100 KB
for each. Until that is done, all queries place their tasks alike, so that they share connections. Where one host has over 128 workers, they connect only when a query needs it.

## Failures

| What happens | What follows |
|---|---|
| A task runs twice | The runs of the attempt that didn't count are never read |
| A worker dies, restarts, or has a run that fails its checksum | Only the tasks whose runs it held, forwarded ones among them, run again, elsewhere. `stats.timeline` then has their superstep twice |
| That happens during a round | Its unfinished partitions are sent again, and are listed again. A worker goes on from what it had merged, if its [memory](../docs/internals/exchange.md#memory-and-disk) had room for that |
| A worker's reading of its runs hangs for 5 s | It says that they are lost |
| A worker is silent for 0.3 s, or a quarter of the query's time so far | The same. Each loss doubles the wait, up to 10 s. A connection that is still being made gets 2 s more |
| One or two workers can't reach a holder that answers the coordinator | They get more of the query's rounds only if the others fail, and its runs stay. With a third, the holder is given up |
| A worker can't fetch a table's stripe from any of four that hold it | Its tasks go to other copies of their chunks |
| Runs are lost 12 times in one round | The query fails with the retryable `INPUT_LOST` |
| Runs would take over half of a worker's free disk | The task goes to another worker. If none has space, the query fails with the retryable `DISK_FULL` |
| The query ends, or its coordinator dies | Workers drop its runs at once, or within 25 s |
