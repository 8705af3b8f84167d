# Performance on one host, before 0.6.0

These are the manual's figures for releases 0.3.0 to 0.5.0, with the targets of that time. "Now" and "this release" mean the build that each section was measured on, and never 0.6.0. [The manual](../docs/reference/performance.md) has the present ones.

Measured figures on one host, each against its target: *Must* is the least that we accept. [Benchmarks](../docs/internals/benchmarks.md) explains the commands, which check every answer.
[Scaling](scaling-before-0.6.md) has the figures for many machines, and the main one: [the p99 in the busy hour](scaling-before-0.6.md#the-busy-hour).

## Terms

| Term | Meaning |
|---|---|
| core | a vCPU |
| wait | the time from sending a query to having its answer, at the client |
| task time | the CPU time that workers spend on a query, in ms for each GB of source. With a core for each GB, it is also the least wait in ms |
| pass, superstep | a pass is one round of tasks on the workers, which the query waits for. It is [two supersteps](../docs/internals/algorithm.md#supersteps): the workers', and then the coordinator's |
| driver | the coordinator's part of a query, which composes the workers' results |
| chunk, tile | a stored file of a document, and [a part of it](../docs/internals/storage-format.md) that is read or skipped as one |
| schemas, forms | [generated documents modelled on real dumps](../docs/internals/synthetic-documents.md#schemas), and the [kinds of query](../docs/internals/synthetic-documents.md#forms-of-query) on them, such as C1 or E5 |
| the busy hour | [250 analysts](../docs/internals/benchmarks.md#the-busy-hour) who ask 4 queries a second, during an ingest. The largest document has 1 GB for each worker core |
| plain shapes | [trees](../docs/internals/synthetic-documents.md#shapes) of names and small integers, from balanced to one chain, which test depth |
| Q1 to Q6 | [six queries](../docs/internals/synthetic-documents.md#classes-of-query) on those: a path filter, a count under ancestors, the heaviest path from the root, a test of descendants, sums both ways, and a fold of two recursive functions |

## Against the targets

"Before" is the previous release, a5670f57.

| What | Must | Measured | |
|---|---|---|---|
| Flat records, DuckDB's wait ÷ ours: least; geometric mean | 1; 2 | [0.26 to 0.38; 0.93 to 1.05](#flat-records) | **missed** |
| JSON events, the better of DuckDB and ClickHouse ÷ ours, likewise | 1; 2 | [0.27 to 0.32; 0.63 to 0.70](#json-events) | **missed** |
| Task time on a workload that nothing was tuned on, ÷ before | a third | [0.46](#task-time) | **missed** |
| Ingest CPU time ÷ before | at most 1.25 | [0.95 to 1.19](#ingest-and-stored-size) | met |
| Stored size ÷ before | at most 1.1 | [0.87 to 1.08](#ingest-and-stored-size) | met |
| Bytes read from a cold disk ÷ those needed | 2 | [1.7](#cold-disks) | met |

## Hardware

Unless a section says otherwise: a VM with 32 vCPUs of an AMD EPYC (family 25, AVX2 but no AVX-512) and 128 GB, which ran nothing else. A *busy* VM ran other work too, and
there the same work varied up to twofold between runs. A cluster is five catalog nodes and four workers on that host. Data is in the page cache.

## Beside DuckDB and ClickHouse

The peers run in the measuring process, on tables that were loaded beforehand, with the fastest of several formulations or layouts. Spinecut is called through its HTTP API, and records each
answer on three disks before it shows it. All have the same 8 cores, one after the other. Times are median waits in ms.

Each run starts a new cluster, ingests, asks 30 queries of each form and then the timed ones, so the JIT compilers are still at work.

### Flat records

`taskset -c 0-7 bench/peers.sh --records 4GB --runs 11`, against DuckDB 2.0's own typed tables. Three runs with a seed each went side by side, first of the
previous release and then of this one. A cell is their median, and [the journal](asking-at-once.md) has each run and where the time goes.

| Form | Asks for | Before | Now | DuckDB | DuckDB ÷ now | Its range |
|---|---|---|---|---|---|---|
| C1 | a count above a number | 17.6 | 18.1 | 8.62 | **0.55** | 0.45 to 0.55 |
| C2 | a sum for one author | 21.4 | 21.3 | 54.1 | 2.40 | 2.31 to 2.73 |
| C3 | a count by a double and a date | 21.6 | 24.3 | 19.2 | **0.76** | 0.72 to 0.79 |
| C4 | distinct authors | 88.4 | 83.4 | 87.5 | **0.99** | 0.95 to 1.14 |
| C5 | a text search | 33.7 | 36.4 | 131 | 3.59 | 3.56 to 3.71 |
| C6 | a look-up by a 64-bit id | 11.8 | 14.6 | 6.98 | **0.48** | 0.42 to 0.57 |
| E1 | a count above a number | 15.8 | 16.2 | 7.93 | **0.47** | 0.44 to 0.52 |
| E2 | a sum by two strings | 22.1 | 22.6 | 54.9 | 2.25 | 1.92 to 2.48 |
| E3 | a look-up by a string | 10.3 | 9.31 | 4.98 | **0.52** | 0.39 to 0.64 |
| E4 | a test of nested values | 37.4 | 40.7 | 113 | 2.78 | 2.68 to 3.32 |
| E5 | distinct values of a rare field | 18.8 | 18.2 | 6.72 | **0.37** | 0.26 to 0.38 |

Waits are 2 to 5% longer than the previous release's, in the geometric mean. Spinecut wins on strings and nested values. DuckDB wins on the lightest queries, which it ends in about the time that Spinecut takes on [a tiny document](#a-tiny-document).

### JSON events

`taskset -c 0-7 bench/peers.sh --events 8000000 --chdb libchdb.so`, beside DuckDB and ClickHouse in two layouts. A cell has two runs, taken in turn, each the median of five queries.
They are of build b8ce79f3, which lacks this release's last work on groups, joins and the warm-up.

| Query | Asks for | Before | Now | The best peer ÷ now |
|---|---|---|---|---|
| J1 | counts by 10 keys | 32.8, 32.9 | 23.6, 18.2 | 0.32, 0.28 |
| J2 | distinct users for each | 1279, 1054 | 540, 556 | 0.43, 0.50 |
| J3 | counts by kind and hour | 78.3, 81.1 | 40.5, 47.1 | 0.99, 1.11 |
| J4 | the first 3 users to post | 137, 137 | 99.7, 103 | 0.38, 0.42 |
| J5 | the 3 longest spans of posts | 147, 140 | 121, 95.8 | 0.32, 0.46 |
| look-up | one event by its id | 15.9, 15.0 | 12.8, 10.0 | 5.99, 5.95 |
| distinct | a count of users | 495, 462 | 319, 261 | 0.67, 0.75 |
| top-ten | the busiest users | 602, 458 | 304, 341 | 0.63, 0.55 |
| median | times by 9 keys | 357, 318 | 65.9, 73.2 | 0.88, 0.69 |
| word | a text search | 15.5, 14.3 | 15.1, 14.0 | 1.82, 1.83 |
| semi-join | replies whose post is there | 725, 590 | 349, 347 | 0.52, 0.44 |
| join | delays from posts to replies | not run | 280, 289 | 0.37, 0.34 |
| user | one user's events | 9.83, 6.96 | 11.6, 17.0 | 0.80, 0.46 |
| minute | the posts of a minute | 9.67, 6.97 | 6.18, 11.7 | 0.69, 0.27 |

With many keys Spinecut takes about twice as long as the better peer, which sends no rows between processes. [The journal](what-a-shuffled-key-costs.md) says where the time goes.

## Task time

`spinecut bench analysts --set 5 --size 1GB`, before anything was tuned on that set: three runs of each release in turn, on 8 cores. Later work on groups, joins and look-ups isn't in these figures.

| Task ms a GB | Before | Now | Ratio of medians |
|---|---|---|---|
| 24 questions without joins, mean | 287 to 369 | 114 to 158 | 0.46 |
| the same, geometric mean | 143 to 186 | 73 to 100 | 0.61 |
| with the six joins, mean | refused | 282 to 377 | |

[The journal](against-the-release.md) has each question. The first asking of a new form costs a worker about four times its final task time, and the second twice, while its code is compiled.

## Ingest and stored size

From the same runs, with one document of set 3. CPU time is the workers', for 1 GB on a new cluster, and includes their compilers. Size is one copy with all its indexes, as a share of the source.

| Document | CPU s | ÷ before | Stored | ÷ before |
|---|---|---|---|---|
| `contracts` | 37 | 1.09 | 37% | 1.00 |
| `legal-entities` | 22 | 1.19 | 13% | 1.08 |
| `talk-pages` | 27 | 0.95 | 39% | 0.97 |
| `changesets` | 39 | 1.08 | 27% | 0.87 |

An ingest shares the cores with the nodes' [warm-up](../docs/reference/configuration.md#warm-up). On 5 cores of a busy VM, 4 GB took 108 s straight after `up` and 35 s after the warm-up, in one run each.

## Cold disks

`spinecut bench cold --dir DIR` evicts each document before each query, and confirms it. Over 61 forms on 256 MB, a query [reads](../docs/internals/reading.md) 1.7 times the bytes that it needs, and 1.2% of the source's size, in the geometric mean.
On chunks of version 3 that is 2.5 times and 2.3%. With page faults and 8 MB of readahead, as in release a5670f57, it is 30 times and 27%.

The waits are with `--megabytes 1000 --seed 77`, on VMs of one core whose disks were capped at 250 MiB/s and 3,000 IOPS. A cell is the geometric mean over a schema's forms of the median of three runs, in ms.

| | comments | threads | wiki | commits | plans |
|---|---|---|---|---|---|
| cold | 151 | 212 | 234 | 244 | 147 |
| cold, on chunks of version 3 | 267 | 321 | 453 | 519 | 209 |
| the same with page faults | 1,266 | 1,355 | 1,436 | 880 | 304 |

Six of the 40 forms miss the target of 300 ms. Four search for a word, and take 370 to 1,200 ms to read their text. Two count under ancestors, and take about 360 ms for 700 to 850 requests.

`spinecut bench scarce --megabytes 128 --copies 16` asks the same forms one at a time, on such a VM whose cache holds a quarter of what it stores. In one run, the p99 was 1.4 times that with room for all, and for searches of text 4.9 times, which misses the target of 2: a search reads most of its text, which such a cache can't hold, so it goes at the disk's speed.
A busy hour with so little memory was not measured.

## Not measured again

These figures are of earlier builds.

| What | Must | Measured | |
|---|---|---|---|
| Q1, Q2 and Q4 on 300 million elements, DuckDB's wait ÷ ours | 15 | [34 to 62 on a chain, and 12 to 14 on a random tree](#trees) | **missed** on the random tree |
| Q3, the same | 100 | [477 and 379](#trees) | met |
| Ids, full doubles or mixed types ÷ small integers | 3 | [up to 3.8, or 5.5 with many magnitudes or huge values. The heaviest path: 5.3, or 22](#kinds-of-number) | **missed** |
| Deep ÷ balanced, for every accepted query | 2 | [0.7 to 2.0 for most of the known hard cases, and up to 4.0 for a page of groups by depth](#a-chain-at-64-workers) | **missed** |
| A query on a tiny document, one host | 8 ms | [4.9 to 8.0 ms](#a-tiny-document) | met, narrowly on new nodes |
| Extra wait when the catalog's leader or a coordinator is lost | 2 s | [0.91 s](#losing-the-leader-or-a-coordinator) | met |
| Rows a second to one client, sorted or not | 1 million | [1.1 to 2.0 million](#large-results) | met |

### Plain shapes

`spinecut bench matrix --formats xml --shapes random,left-comb,balanced,random,chain,caterpillar --queries Q1,Q2,Q3,Q4,Q5,Q6 --runs 21`, where the first two shapes only warm up.
CPU ms a GB with the driver's. A cell is the median of three runs on a busy VM with AVX-512; [single runs](scans-by-hops.md#against-the-release) differed by up to 3 times.

| | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 |
|---|---|---|---|---|---|---|
| `balanced` | 84 | 66 | 46 | 63 | 251 | 320 |
| `random` | 48 | 47 | 22 | 52 | 248 | 237 |
| `chain` | 34 | 19 | 28 | 24 | 44 | 212 |
| `caterpillar` | 60 | 20 | 30 | 25 | 111 | 242 |

Copying and checking the bytes is about a third of Q1, Q2 and Q4 on `random`. Tiles without [an appendix](../docs/internals/storage-format.md#a-tile) work their links out first, and gain little.

### Trees

`taskset -c 0-7 bench/peers.sh --dir DIR --cores 8 --items 300000000 --shapes SHAPE --peers duckdb --runs 3`, against DuckDB's SQL over tables of nodes, in one run on warm nodes. Times are median waits in ms.

| | `chain`: Spinecut | DuckDB | Ratio | `random`: Spinecut | DuckDB | Ratio |
|---|---|---|---|---|---|---|
| Q1 | 37.8 | 1,448 | 38 | 73.7 | 904 | **12.3** |
| Q2 | 21.1 | 708 | 34 | 59.6 | 858 | **14.4** |
| Q3 | 36.4 | 17,357 | 477 | 34.3 | 12,980 | 379 |
| Q4 | 25.1 | 1,548 | 62 | 72.2 | 1,018 | **14.1** |

Other shapes were not measured.

### A chain at 64 workers

`bench/chain.py`: the median wait for the first page on a chain ÷ that on a balanced document. Each has 1 GB, and 64 workers share the 32 vCPUs, without a warm-up of their own.
The shapes take turns for 12 s a query, of which the second half counts. Ranges are over two or three clusters. [`bench/chain.txt`](../bench/chain.txt) has the queries.

| Query | Balanced, ms | Ratio |
|---|---|---|
| a filter | 46 to 53 | 0.8 to 0.9 |
| a count of distinct depths | 70 to 88 | 1.1 to 1.2 |
| a page of groups by depth: 1,000 rows against some 14 | 144 to 177 | 1.7 to **2.2** |
| the same, sorted by a sum | 115 to 156 | 1.7 to 1.8 |
| the same, the deepest first | 61 to 66 | **2.3 to 2.4** |
| the same, sorted by an average | 97 to 121 | **3.4 to 3.7** |
| the same, by depth and name | 115 to 130 | 1.5 to 1.7 |
| the ten widest depths | 91 to 121 | 1.9 to **2.2** |
| depths grouped again by their width | 64 to 76 | 1.8 to 1.9 |
| `=` in a window of 20 ancestors | 790 to 870 | 1.6 to 2.0 |
| the parents of `reverse(//c)` | 123 to 147 | 1.4 |
| `//*/number(..)` | 57 to 63 | 1.1 to 1.2 |
| JSON: a page of `//_/sum((.//w)[1])` | 53 to 57 | 0.8 |
| JSON: fields sorted by value | 233 to 238 | 1.2 |
| JSON, at 6 s a query: a filter near the root before `//`; a fold over `*` | 146 to 353 | 1.2 |
| the same: a page of `//_/sum((.//*)[1]/w)`; `reverse(//w)`; `/*/*` | 35 to 123 | 0.7 to 1.1 |

The seven rows on groups by depth were timed apart, at 11 s a query, on clusters that had run less. On one thread, grouping by a sum over ancestors takes 9.8 times the CPU time.

Two queries were timed only by `bench hunt --megabytes 8`, in one run on a busy host, as the worst of four deep shapes.
`=` in a window of 200 ancestors and a distinct count in one of 20 each take 1.6 times the task time. Windows have changed since the table's row for them was measured.
Storing every group by depth takes as long as its rows do, and a chain has one for each level. [The journal](bugs/known-01-deep-shapes.md#still-open) has the causes.
Of random queries, [1% in XML and 3% in JSON](hunting-for-deep-shapes.md#the-third-hunt-few-nodes) were over 2 on one core when they were last drawn, on an earlier build.

### Kinds of number

`spinecut bench numbers`, two runs on a busy VM with AVX-512. Task time on a column ÷ that on small integers; [the journal](exact-numbers.md) has more.
"Many magnitudes" is doubles over twelve orders, and "huge" is one value in 5,000, so that nearly every tile has one.

| Query | 64-bit ids | Doubles printed in full | Many magnitudes | Mixed with nulls or words | A few huge values |
|---|---|---|---|---|---|
| filters and sums | 0.1 to 2.9 | 1.8 to 3.0 | 2.7 to 3.9 | 1.2 to 3.2 | 1.5 to 3.1 |
| a maximum | 1.9 to 2.2 | 1.6 to 2.4 | 2.2 to 2.8 | 1.5 to 2.7 | 3.5 to 3.6 |
| the heaviest path | 1.5 to 4.8 | 1.5 to 5.3 | 3.1 to 9.9 | 0.9 to 4.0 | 4.5 to 21.8 |
| sums over ancestors or descendants | 1.9 to 2.2 | 1.8 to 2.6 | 1.8 to 3.4 | 1.1 to 1.4 | 2.3 to 3.0 |
| a maximum over descendants | 2.1 to 2.7 | 2.1 to 2.6 | 3.4 to 4.7 | 1.0 to 1.2 | 3.4 to 4.7 |
| products | 2.6 to 2.8 | 3.1 to 3.8 | 4.1 to 5.5 | 1.3 to 2.2 | 2.2 to 3.0 |
| quotients, rounding, groups and top rows | 0.5 to 3.0 | 0.7 to 2.8 | 0.9 to 4.6 | 0.2 to 2.0 | 0.7 to 3.1 |
| a recursive fold with a maximum | 1.7 to 1.9 | 2.4 to 2.7 | 3.5 to 4.9 | 1.0 to 1.1 | 2.9 to 3.9 |

The heaviest path depends on the seed, which decides how many tiles [their bounds](bounds-on-sums.md) rule out. Its highest ratios are all from the run in which small integers took 0.56 ns a record, and not 1.5.

### A tiny document

`spinecut bench shapes --dir DIR --items 100 --shapes balanced --queries Q1 --warmups 200 --runs 300`, begun 100 s after `up`, and then again with `--warmups 1500`.
The nine nodes and the client shared 8 vCPUs of a VM (AMD EPYC, family 25) on which a sync takes about 0.6 ms.

| Medians of eight clusters, on two VMs | ms |
|---|---|
| after 200 queries | 6.8 to 8.0 |
| after 2,000 | 4.9 to 5.7 |

This client asks without a pause, so it stays with [the coordinator beside the leader](../docs/reference/api.md#choosing-a-coordinator). Queries take several times as long while the nodes still
[warm up](../docs/reference/configuration.md#warm-up), or while an ingest fills the same cores. [The journal](a-shorter-path.md) says where the time goes.

### Losing the leader or a coordinator

`spinecut bench busy-hour --size 500MB --rate 10 --seconds 100 --fault kill-leader,pause-leader,kill-coordinator,pause-coordinator`, on 8 vCPUs of such a VM, with the re-ingest running.
The third run had `--coordinators 2`. No query was refused.

| Worst extra wait, ms | Killed | Paused |
|---|---|---|
| the catalog's leader | 884, 745, 765 | 705, 907, 605 |
| a coordinator | 133, 122, 115 | 587, 634, 624 |

### Large results

`spinecut bench rows --dir DIR --runs 2`: 5 million rows of three columns, from the query to the last byte in a file, with every row checked. Four workers with heaps of 256 MB,
a coordinator, the catalog and the client shared 8 vCPUs. Million rows a second, the median of two runs, and the worse:

| Order | CSV, 162 MB | JSON Lines, 307 MB | Arrow, 216 MB |
|---|---|---|---|
| unsorted | 2.04; 1.67 | 1.93; 1.86 | 2.03; 1.94 |
| by a number | 1.33; 1.28 | 1.14; 1.09 | 1.27; 1.19 |
| by a string | 1.25; 1.18 | 1.17; 1.09 | 1.41; 1.19 |

Storing the rows is 60 to 85% of that time. On the same cluster, in one run each, the unsorted rows took `spinecut query` 3.0 s as CSV and 5.1 s as a table, and Python's `frame` 7.4 s.
`export --path` wrote the 5 million records in 8.4 s.
