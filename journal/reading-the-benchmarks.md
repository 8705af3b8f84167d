# Reading the benchmarks

[The manual](../docs/internals/benchmarks.md) says how to run them. These are the details of their methods and reports, which the journal's tables use.

## The columns of traces.py

| Term | Meaning |
|---|---|
| class | joins by the form's name; else many keys if the query ran an exchange; else text search if it calls `contains` or `matches`; else few keys |
| typical; slowest 1% | the mean of the queries between the 40th and 60th percentile of the class's waits; of its slowest hundredth, or its slowest one |
| limit | `bytesRead` at the speed at which all workers' cores read memory, and three round trips: the client's, a pass's and the catalog's. An exchange adds two, and nothing for its bytes. It is a floor for these stored columns, not for an index |
| even | three round trips, and the tasks' CPU time spread evenly over the workers. No scheduler can do better with today's tasks |
| coordinator | ms of admission / planning, up to the first pass / the pin and solving, between passes / parsing and combining / recording and HTTP, with a client's retries |
| half, 90%, last | when that many of a step's workers had their own tasks done, there or by a helper, added up over the phase's steps |

The percentages are of the mean worker's time until 90% had finished. The worker measures all but sending and finished:

| State | The worker's call was |
|---|---|
| computing | running tasks, by their threads' CPU time |
| sending | on its way there or back, which includes the wait for either end's network threads |
| disk | waiting for a read |
| core | running a task that was off its core: other threads, a collection, a lock, or the VM's host had it |
| line | on the worker with no task running: behind other queries' tasks, or held back until the coordinator took its results |
| rows | waiting for other workers' rows. The core may meanwhile be receiving them, or serving its own |
| finished | over, and the worker had nothing of this step to do |

The time after the 90% is shared out among the states of which the last worker had more than the others. More computing counts as *more tasks* as far as it had more, and otherwise as *slower tasks*.
A failed task makes it *a fault*, and a further wave *tasks run again*. Refused queries aren't in a trace, so read the run's own report for those.

## Forms

`bench matrix` and `bench forms` time the same [61 forms](../docs/internals/synthetic-documents.md#forms-of-query), and print the same table. The matrix ingests and queries
in one process and counts CPU time. It also shows each schema's stored size, and its ingest speed on one core. `bench forms` goes through
the API, and takes task time from `stats`, which counts the time that a task waited for a core too.

```sh
./spinecut bench matrix --cache sources --schemas threads,wiki          # keeps sources and answers for the next run
./spinecut bench matrix --cache sources --forms C6 --seconds 30 --record c6.jfr
./spinecut bench forms --size 1GB --seed 5 --spinecut ../old/spinecut --save old.txt
./spinecut bench forms --size 1GB --seed 5 --against old.txt            # adds old ÷ new for each form
```

| Figure | Meaning |
|---|---|
| task ms a GB | the median time in tasks, for each GB of source |
| driver ms, or wait ms | the rest of a query's CPU time; or the client's whole wait |
| weighted by the mix | the mean over forms, by the bytes that each is asked about in a busy hour |
| geometric mean | over forms, each counting once |

Every form warms up before any is timed. The matrix runs a form for a set time, so a very fast one goes round its texts more than once.

`events` and `plans` are **held out**: nothing is tuned on them, so they show whether a gain carries over. They run only with
`--held-out`, here and in the busy hour, and are reported apart.

## Shapes

Each cell is `--warmups` untimed queries and then `--runs` timed ones, all variants of one class. The
documents take turns, so drift in the host's speed favours none.

By default the classes are [the standard ones](../docs/internals/synthetic-documents.md#classes-of-query). `bench matrix --plain` times them on one core. `--all-queries`, in either, adds the rest of the
language, and `--queries` picks some:

| Classes | Ask for |
|---|---|
| `SIBLING`, `FOLLOWING`, `POSITION`, `NEAREST_ANCESTOR`, `SET_OPERATIONS` | the other axes, positions and sets |
| `DOCUMENT_AGGREGATE`, `CHILD_AGGREGATE`, `DATES` | aggregates in a predicate, and ISO dates spelled from the weights |
| `MATCHING_NODES`, `TOP_K`, `NUMERIC_GROUP` | tables. A node is checked by the weight beside it |
| `SECOND_PRECEDING`, `ANCESTOR_VALUES` | the general operators: a walk, and a set of values for each item |
| `HEIGHT`, `HEAVIEST_PATH`, `VERTEX_COVER`, `DIAMETER`, `CIRCUIT`, `ORDERED_FOLD` | the documented [folds](../docs/reference/folds.md) |
| `REGEX`, `MIXED_CONTAINS`, `MIXED_REGEX`, `MIXED_LOWER_CASE` | a pattern in each text, and searches of all the text below each item |

```sh
./spinecut bench shapes --all-queries --shapes balanced,chain,caterpillar,records,versions
```

Their answers take a second pass over each document, which spills about 15 bytes a level to `$TMPDIR`.

| Column | Meaning |
|---|---|
| first ms | the reference query, the first time its class meets that document |
| median, worst ms | of the timed queries, as the client waited |
| M nodes/s a core | the document's nodes, attributes and text included, ÷ the median ÷ the cores |
| ÷ balanced | the median ÷ that on the balanced document of the same size and format; for a class that needs text, on `records` |
| bytes a chunk | `summaryBytes` ÷ chunks |

`bench/timeline.py` reads a `perf` recording of such a run on one host, and prints each thread that a query passes through, with its time. Its first lines give the commands.

### Hunting for slow shapes

`bench hunt` draws random queries, and prints those whose task time on a chain, caterpillar or comb is over twice that on the
balanced document. It runs on one core with no cluster, and doesn't check answers.

```sh
./spinecut bench hunt --count 1000 --shrink --format json
./spinecut bench hunt --from suspects.txt --megabytes 16 --millis 3000
```

A line has the worst ratio, how the time a GB grows at four times the size, the supersteps, and each shape's ms a GB and rows.
In the ratio, a time under 1.5 ms counts as 1.5.

## The busy hour on the schemas

| Document, by popularity | `threads` | `wiki` | `comments` | `map` | `commits` | `posts` | `entities` | `clades` |
|---|---|---|---|---|---|---|---|---|
| Size, of `--size` | 1 | 0.8 | 0.4 | 0.5 | 0.25 | 0.35 | 0.25 | 0.25 |

- Half of the bytes are JSON, and there is a chain in each format. Popularity follows Zipf's law.
- On each document a tenth of the queries search text, and the others follow Zipf's law over its forms.
- Queries arrive at random at `--rate` a second (default 4) for `--seconds` (default 60), from 250
  clients, whether or not earlier ones have ended. A wait counts from the planned arrival.
- Time spent on a client's retries is part of the wait. A query that the client gives up on is a
  refusal, and an infinite wait.
- One ingest of the largest document runs throughout, as fast as the cluster takes it by one connection.
- Before the clock starts, each document answers two queries of each form. For the [first hour](../docs/internals/benchmarks.md#phases) they lead to no projection.
- Text searches are part of the load, and are reported apart from the p99.
- The report has waits, task time a GB, supersteps and how many queries read a projection, by document and by form.

`--plain` plays an easier mix: the standard classes, evenly, on nine documents of every shape, of which the largest and most popular is a caterpillar.

With under 100 queries the p99 is the worst wait. For a steady figure, use `--seconds 300` or more.

`--burst` adds a minute to the run, with 20 more queries a second in its first half, and reports
those apart.

`--fault` takes any of `kill-worker`, `pause-worker`, `kill-coordinator`, `pause-coordinator`,
`kill-leader` and `pause-leader`. The node comes back after `--fault-seconds` (default 8). Six more
queries arrive within 0.1 s of each fault, so that it can't pass unnoticed. A query's *extra wait* is
its wait less the median of those of its form and document that met no fault. These queries count
toward the p99.

## Uploads from several machines

| To share the uploads | Uploaders add | The measuring run adds |
|---|---|---|
| by document | `--document 1,5` | |
| by range, within each document | `--parts N --part K` | `--parts N` |

```sh
spinecut bench busy-hour --seed 5 --size 32GB --ingest-only --document 1      # and so on to 8
spinecut bench busy-hour --seed 5 --size 32GB --cores 32 --seconds 300 --await

terabyte="--seed 5 --size 1TB --depth 300000000 --shapes chain --queries q1,q2,q3,q4,q5,q6 --parts 32"
spinecut bench shapes $terabyte --ingest-only --part 1                        # and so on to 32
spinecut bench shapes $terabyte --cores 256 --await
```

- A machine sends by `--connections` (default 4). For a realistic or shallow document it first generates all of the text once, to learn
  its offsets. A deep plain shape is [padded](../docs/internals/synthetic-documents.md#starting-at-any-byte), and needs no such pass.
- If `--depth` gives a deep plain shape several spines, each uploader also works out Q1 to Q6 on its share of them, and stores the result
  as a small document, `NAME-answers-K-of-N`. The measuring run combines those, and makes no pass of its own.
- An upload in parts has the document's name as its ID. To store a removed document again, use another seed.
