# Scaling, before 0.6.0

These are the manual's figures for releases 0.3.0 to 0.5.0, with the targets of that time. "Now" and "this release" mean the build that each section was measured on, and never 0.6.0. [The manual](../docs/reference/scaling.md) has the present ones.

What more machines buy, and how many to get. [Performance](performance-before-0.6.md) has the busy hour and the figures for one host, and defines
[Q1 to Q6 and the other terms](performance-before-0.6.md#terms).

| What, on workers of one core | Must | Measured | |
|---|---|---|---|
| The busy hour's p99 in a burst, on 30 | 1 s | [44% are refused](#the-busy-hour) | **missed** |
| Q1 to Q4 on 4 TB, 300 million deep, on 500 | 1 s | [1.3, 0.53, 0.56 and 0.51 s](#four-terabytes) | met, but for Q1 |
| The worst form's wait on 240 ÷ on 30; its task time | 1.2; 1.5 | [2.3; 11](#from-30-machines-to-240). In the mean 0.94; 1.7 | **missed** |
| 20 million distinct IDs on 240; their semi-join | 1 s; 2 s | [0.5 s; 1.3 to 2.6 s](#from-30-machines-to-240) | met, but for the join's first run |
| The p99 while 30 grow to 240, ÷ calm | 2 | [2.7](#growth-and-restarts) | **missed** |
| The same through a rolling restart | 2 | [1.7](#growth-and-restarts) | met, if each rack is awaited |
| The same while machines or a rack are lost, on 30 | 2 | [1.4; 0.9](#under-failure) | met |
| A cold filter or ancestor count at 1 GB a machine | 300 ms | [83 to 240 ms; one form 711](a-workers-core.md#cold-disks) | met by nine forms of ten |

Nothing has been run on more than 500 cores, or on a document of more than 4.1 TB.

## Machines of one core

Each worker has one vCPU and 4 GB, in a VM of its own; but 92 of the 500 were two to a VM. Five more VMs are the catalog and the coordinators. They are 2 ms apart, through tunnels that use their cores. Their speeds differ twofold,
and the tunnel and the host take about a quarter of a busy core. Every answer is checked, and each figure is from one run. The journal has the builds and the causes, for [240 workers](240-machines.md) and for [500](500-machines.md).

**The 500 had older processors than the 30, and their network delayed packets on idle links,** by up to seconds.

### The busy hour

Without projections, [`bench busy-hour --sets 6,7,8`](../docs/internals/benchmarks.md#at-full-size) at e50a172d: nine documents that the engine had never met, with joins, beside an ingest. Coordinators have 8 cores.

| Workers | Largest document; all | Queries a second | p50 ms | p99 ms | Task ms a GB | Cores busy |
|---|---|---|---|---|---|---|
| 30 | 30 GB; 150 GB | 4, for 300 s | 240 | 3,191 | 149 | 60% |
| 30 | the same | 24, for 30 s | 30,069 of those answered | 310 of 707 refused | | 99% |
| 500, with most forms not warmed up | 500 GB; 2.5 TB | 4, for 75 s | 54,505 | 107,275 | 622 | 94% |

On 30, the p99 is the wait of joins on the largest document, which take 2 s alone. **Without projections, 500 workers can't carry this load at 1 GB a core.** Those joins cost them 12 times as much a GB, and other forms about 3 times.
A run on the 500 after two machines were destroyed was cut short, and gave no figure.

Release 0.5.0 on sets 6 and 7 had a p50 of 242 ms and a p99 of 9.3 s on 30 workers. On 470, with set 6 alone at 0.5 queries a second, it had 443 ms and 29 s. [The journal](where-the-time-goes.md) shows where that time goes.

### Four terabytes

Chains of 300 million levels, side by side under one root, at 8.1 GB a core. Waits in ms:

| Workers | Size | | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 |
|---|---|---|---|---|---|---|---|---|
| 30 | 244 GB | median of nine | 748 | 306 | 325 | 315 | 811 | 2,692 |
| 500 | 4.07 TB, 520 billion nodes | median of nine | 1,308 | 528 | 558 | 512 | 1,723 | 5,328 |
| | | the worst of them | 2,661 | 614 | 844 | 604 | 2,343 | 11,013 |
| | | the first after the ingest | 20,189 | 1,277 | 7,586 | 1,055 | 5,394 | 10,978 |

The same tasks took 1.4 to 1.7 times as long on the 500, which is most of the difference. They took the document in at about 11 GB/s, before sealing, from 40 machines with a client changed to share out ranges.

### From 30 machines to 240

Lone queries on the same 150 GB, by `--sets 3,4,5 --size 30GB --alone 2`, and three runs of `bench keys --posts 20000000`. Coordinators have 2 cores. Waits in ms:

| | 30 | 240 |
|---|---|---|
| a look-up, `changesets/look-up` | 55 | 76 |
| few groups, `editors-by-year` | 647 | 225 |
| many groups, `common-track-titles` | 5,088 | 2,823 |
| a join, `join-lowered-ratings` | 2,199 | 3,687 |
| `distinct-ids` | 748 to 1,441 | 445 to 515 |
| `sound-references` | 2,945 to 5,026 | 1,337 to 2,559 |

Light queries gain nothing, since each pass calls every worker. A join that sends a table to every worker can lose.
A later build took 0.73 of the wait on 30 in the mean, but was timed only on 240. Its busy hour there, at 0.125 GB a core, had a p50 of 272 ms and a p99 of 2,638.

### Growth and restarts

| | Calm p99, ms | Then |
|---|---|---|
| 210 workers join 30 that are half busy; the next three minutes | 11,547 | 30,908 |
| two racks of 48 restart, two minutes apart | 1,308 | 2,168 |
| racks restart 30 s apart, so that three are warming up | 1,308 | 34,027 |

A new worker helps only after 90 to 150 s, and until then costs the old ones CPU. So grow before the cluster is full. And never restart a rack while another is `warming`.

### Under failure

The busy hour on 30 one-core workers in five racks, with 10 GB in the largest document and no ingest. It is one run, with every answer checked; [the journal](constant-failure.md) has the method.

| | p50 ms | p99 ms |
|---|---|---|
| calm | 38 | 183 |
| a rack is cut off for a minute | 37 | 171 |
| four machines are lost 30 s apart, beside a slow disk and a lossy link | 41 | 254 |
| a worker restarts every 5 s: the first two racks | 39 | 114 |
| and on, with half of the cluster warming up | 80 | 492 |

## Machines of four cores

These figures are of release a5670f57.

Each worker is a VM with 4 vCPUs and 16 GB. Five VMs of 2 vCPUs are the catalog and the coordinators. A round trip takes at least 2 ms, through tunnels that use the VMs' cores,
and the VMs' speeds differ by up to twofold. TLS is on, data is in the page cache, and every answer is checked. A cell is the median wait in ms, from one run.
Each worker's machine uploads a part, as [Benchmarks](../docs/internals/benchmarks.md#on-separate-machines) describes, and the measuring machine runs:

```sh
spinecut bench shapes --size SIZE --parts N --depth 300000000 --shapes chain --queries q1,q2,q3,q4,q5,q6 --await --cores CORES --warmups 15 --runs 25
```

The document is XML: chains of 300 million levels, side by side under one root. [The journal](the-last-worker.md) has the builds, and where the waits go.

### More data on more machines

| Workers | Size | Chunks | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 |
|---|---|---|---|---|---|---|---|---|
| 4 | 16 GB | 1,041 | 76 | 43 | 47 | 43 | 75 | 357 |
| 16 | 65 GB | 4,161 | 92 | 56 | 62 | 59 | 133 | 394 |
| 64 | 260 GB | 4,481 | 98 | 55 | 66 | 51 | 146 | 420 |

Realistic JSON, by `spinecut bench forms --schemas threads`: a discussion about 500 levels deep, and [its eleven forms](../docs/internals/synthetic-documents.md#forms-of-query).

| Workers | Size | T1 | T2 | T3 | T4 | T5 | T6 | T7 | T8 | T9 | T10 | T11 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 4 | 16 GB | 24 | 38 | 47 | 34 | 43 | 71 | 47 | 22 | 51 | 55 | 30 |
| 16 | 64 GB | 38 | 47 | 61 | 42 | 53 | 105 | 63 | 31 | 70 | 80 | 41 |
| 64 | 259 GB | 54 | 50 | 63 | 52 | 73 | 159 | 81 | 42 | 93 | 101 | 56 |

On 64 machines they take 1.3 to 2.2 times as long as on 4. Their tasks are short, so the 20 to 30 ms that a pass over 64 workers adds count for more.

### The same data on more machines

| Workers | Q1 on 32 GB | Q2 | Q3 | Q4 | Q5 | Q6 | Q1 on 201 nodes | Q6 |
|---|---|---|---|---|---|---|---|---|
| 4 | 126 | 63 | 76 | 68 | 168 | 661 | 17 | 19 |
| 16 | 58 | 43 | 51 | 48 | 84 | 228 | 20 | 21 |
| 64 | 40 | 33 | 35 | 32 | 60 | 90 | 14 | 14 |

From 4 to 64 workers Q6 gains 7.3 times, or 46% of linear, and 8.4 times without the tiny document's wait. Of its 90 ms, the tasks spread evenly would fill 43.
The client and the catalog take 13, the wait for the network and the last worker 27, and its second pass and the driver 7.

### A terabyte

1.0 TB, or 130 billion nodes in 17,537 chunks, on 64 workers. That is 4 GB a core. Sixty-four uploaders stored it in a little over six minutes, and one copy takes 12.9% of the source.

| | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 |
|---|---|---|---|---|---|---|
| the first query | 1,308 | 280 | 1,653 | 276 | 823 | 2,007 |
| the sixth to the tenth | 358 | 220 | 219 | 193 | 496 | 1,495 |
| the 16th to the 30th | 253 | 134 | 161 | 129 | 392 | 1,444 |
| the first after two workers were destroyed | 462 | 162 | 212 | 153 | 434 | 1,551 |
| later ones, before the repair had ended | 273 | 153 | 165 | 161 | 401 | 1,483 |

Q1 to Q4 take two supersteps, and Q5 and Q6 four. They send 33 to 76 bytes for each chunk, here and above.

### A thousand workers

100 GB in 6,465 chunks, on 1,000 workers of one thread that share 62 machines and 248 cores. One coordinator of 8 vCPUs shares its machine with the client.

| | Q1 | Q2 | Q3 | Q4 |
|---|---|---|---|---|
| the first query | 4,714 | 257 | 34,923 | 371 |
| after 40 of each | 176 | 108 | 122 | 111 |
| after 120 | 91 | 92 | 88 | 86 |
| after 160 | 98 | 87 | 92 | 86 |

**So many workers to a machine start very slowly,** since each compiles its own code, and their warm-up runs out of time. Once they are warm, most of the wait is a thousand calls from one coordinator.

### Depth

On 64 workers, with 10 GB of each of the six plain shapes, the slowest deep shape took 0.90 times as long as the balanced one on Q1 to Q4, and 0.94 times on Q5 and Q6.
The waits were 24 to 60 ms. [Some other queries](../docs/reference/slow-cases.md#what-a-query-costs) do cost more on deep documents.

With heaps of 256 MB, 16 workers stored a chain 300 million deep, and answered Q1 to Q6 in 41 to 82 ms.

### Large answers

On 16 workers with heaps of 256 MB. `spinecut bench keys --posts 100000000` asks about 100 million posts in 9.4 GB, nearly all with an ID of their own. Each question ran twice.

| Question | Wait, s |
|---|---|
| `distinct-ids` | 5.5 to 6.3; 5.1 with a worker's power cut in the middle |
| `daily-users` | 6.4 to 6.9 |
| `duplicated-ids` | 6.8 to 6.9 |
| `authors-by-thread` | 7.5 to 7.8 |
| `median` | 0.4 to 0.8 |
| `sound-references`, a join | 27 to 28 |
| `medians-by-author` | 39 to 41 |
| `medians-by-id` | 42 to 47 |

On 20.5 GB, with `spinecut bench keys --posts 150000000 --text 42`: 8 workers with heaps of 256 MB, five of whose machines also ran the catalog. Each wait is from one run, and each
answer equalled a calculation on plain arrays. The killed worker got `SIGKILL` during the first large round of merging. To time that, a script asked one coordinator for the query's progress,
which [has it run the query too](../docs/reference/api.md#queries). So the last column may include a second run side by side, except for `authors-by-thread`.

| Question | Wait, s | With a worker killed |
|---|---|---|
| `daily-users` | 16 | 28 |
| `distinct-ids` | 20 | 42 |
| `duplicated-ids` | 21 | 33 |
| `authors-by-thread` | 27 | 31 |
| `authors-below-threads` | 22 | 32 to 33, killed in a pass over the chunks |
| `median` | 0.7 to 1.1, in two runs | not run: it has no exchange |
| 1.5 million posts, sorted by score, to a CSV file | 5.6 | not run |
| 29 million groups, each looked up among 30 million IDs | 21 | not run |
| filtering each thread's distinct authors, in 30 million posts | 34 | not run |

The last three were `spinecut query` commands.

`spinecut bench rows --rows 20000000 --runs 2 --formats csv,arrow`, to one client of 8 vCPUs. Millions of rows a second, from sending the query to having the last row:

| | Unsorted | Sorted by a number | By a string |
|---|---|---|---|
| CSV | 3.1 | 2.2 | 2.2 |
| Arrow | 2.7 | 2.0 | 2.0 |

## Coordinators

Four clients that each piped 3.9 GB into `spinecut ingest` at once, through five coordinators of 2 vCPUs, got 52, 53, 90 and 91 MB/s. One upload alone gets 60 to 120 MB/s, and fills such a coordinator.

`spinecut bench full-size --workers 500` loads one coordinator with the manifests of 40 documents of 1 to 4 TB. Its workers are simulated, and share its 4 cores, on a host that was busy with other work.
A lone query on 4 TB takes 67 to 166 ms. Two runs:

| Queries a second | p50 ms | p99 ms | CPU ms a query |
|---|---|---|---|
| 4 | 86, 94 | 298, 321 | 140, 160 |
| 20 | 195, 220 | 815, 1,283 | 108, 115 |

That leaves out the network. With `spinecut bench calls --workers 64` on the same cores, a call over TLS costs 81 µs of CPU and a task 0.7 µs more, both ends together.

## Sizing

| What | Rule |
|---|---|
| Worker disk | three copies of the [stored size](performance-before-0.6.md#ingest-and-stored-size), for each version kept, and [room for drafts](../docs/reference/ingest.md#what-happens) during an ingest |
| Worker memory | page cache for the [columns that queries use](../docs/internals/reading.md), in one copy: reckon with a tenth of the source, and the whole of any text that is searched often; and a heap of 512 MiB a thread, which is the default of `up` |
| Worker cores | three for each second of task time that arrives in a second. With 2.2, workers were 60% busy; with 0.5, waits grew to minutes. The analysts' mix takes 0.15 s a GB and query on 30 workers, and 0.6 on 500. So four a second want 1.4 cores for each GB of a largest document of 30 GB, and at least 5.5 for each GB of 500. The latter is untried, and large joins get dearer with more workers |
| Workers | one to a machine. Each costs every query a call, and compiles its own code |
| Coordinators | the five catalog nodes serve as coordinators. Past about 100 workers, or for 20 queries a second on terabytes, give each 8 cores |
| Catalog | five machines of 2 cores. An upload through the leader's machine slows every query, so keep uploads on coordinators of their own, or give it more cores |

Take a query's task time from a small cluster: `taskMillis` in [its `stats`](../docs/reference/api.md), or `spinecut bench forms`. A lone query then waits about, in ms:

```
wait = 20 + 1.5 × task time ÷ cores + passes × (30 + workers ÷ 4)
```

Count each entry of the `timeline` as a pass. That is within a factor of 1.5 for 80 of 90 forms on 30 machines of one core, and for 51 on 240. The constants were fitted to those runs.
It then held for 85 of 90 unseen forms on 30, and within a factor of 1.25 for Q1 to Q6 on 500. A large join's task time doesn't carry over from a small cluster, so measure it at full size.
The formula says nothing of a p99: measure that with `spinecut bench busy-hour`.
