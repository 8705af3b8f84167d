# The first engine, measured on many machines

These are the figures, targets and methods of release 0.1.0, as its manual gave them. "The busy hour" here is the one that `--plain` now plays.
The manual has the current [performance](../docs/reference/performance.md) and [scaling](../docs/reference/scaling.md).

Each heading says whether its figures are measured, simulated or modelled. [Performance](first-engine-performance.md) has
the figures for one host, and [the journal](scaling.md) the profiles and earlier runs.

- **Depth costs little.** On 64 machines no deep XML shape takes over 1.00 times the balanced one on Q1 to Q4 at 10 GB. A JSON caterpillar takes up to 1.24 times, where the target is 1.2.
- **Speed-up misses its target.** From 4 to 64 machines a deep 32 GB chain gains 7 to 10 times, where the target is 11.
- **1,000 workers** answer Q1 to Q4 on 100 GB in 122 to 224 ms once warm. They lose two hosts with no wrong answer, and no wait over 1.1 s.
- **Full size is modelled, not run.** Its busy-hour p99 comes out at 1.2 s, by a model that was up to a third too hopeful on measured hours.

## Hardware

Figures are from commit cb0f4bf on separate VMs (AMD EPYC) with 4 GB of memory a vCPU. A "core" is a vCPU.

| Part | Machines |
|---|---|
| 4, 16 or 64 workers | one core each, with a 768 MB heap |
| 256 cores | 32 of 8 cores, each with one worker, or with 1,000 workers of 256 MB in all |
| coordinator, load generator | 8 cores each |
| catalog | five of 4 cores |

- **The network is tunnelled** through the machines' own cores. A round trip takes about 2 ms, and a machine sends about 500 MB/s.
- **The machines are unequal, and drift.** A fixed loop took 64 to 192 ms on them. The 4, the 16 and the 64 were chosen to have about the same mean.
- **Seven clusters ran at once,** sharing the catalog's and the load generators' machines. That of 32 workers was measured while five others were ingesting.

TLS was on everywhere, and every answer was checked. A cell is the median wait at the client, in ms, of 3 to 36 queries after a warm-up.

## Measured: speed-up

```sh
spinecut bench shapes --size 32GB --depth 300000000 --shapes chain --queries q1,q2,q3,q4,q5,q6
spinecut bench shapes --size 5GB --shapes balanced,chain,caterpillar,versions --queries q1,q2,q3,q4,q5,q6
```

In brackets is the speed-up over the first row, where linear would be 4, 16 and 64. The larger chains are spines of 300 million levels side by side.

| Document | Cores | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 |
|---|---|---|---|---|---|---|---|
| chain, 32 GB | 4 | 781 | 629 | 1,234 | 663 | 1,604 | 2,642 |
|  | 16 | 204 (3.8) | 185 (3.4) | 339 (3.6) | 191 (3.5) | 456 (3.5) | 744 (3.6) |
|  | 64 | 92 (8.5) | 88 (7.1) | 135 (9.2) | 93 (7.1) | 175 (9.2) | 269 (9.8) |
|  | 256 | 62 (12.6) | 60 (10.5) | 80 (15.4) | 60 (11.0) | 110 (14.6) | 155 (17.0) |
| chain, 64 GB | 16 | 443 | 341 | 686 | 367 | 850 | 1,442 |
|  | 64 | 144 (3.1) | 128 (2.7) | 223 (3.1) | 134 (2.7) | 290 (2.9) | 458 (3.1) |
| chain, 5 GB, 325 million deep | 4 | 156 | 139 | 264 | 143 | 329 | 569 |
|  | 16 | 60 (2.6) | 57 (2.4) | 90 (2.9) | 58 (2.5) | 103 (3.2) | 157 (3.6) |
|  | 64 | 47 (3.3) | 47 (3.0) | 56 (4.7) | 46 (3.1) | 76 (4.3) | 104 (5.5) |
|  | 256 | 58 (2.7) | 45 (3.1) | 74 (3.6) | 65 (2.2) | 83 (4.0) | 93 (6.1) |
| caterpillar, 5 GB | 4 | 174 | 164 | 283 | 164 | 406 | 509 |
|  | 16 | 66 (2.6) | 67 (2.5) | 99 (2.8) | 65 (2.5) | 126 (3.2) | 156 (3.3) |
|  | 64 | 49 (3.5) | 50 (3.3) | 61 (4.6) | 49 (3.4) | 80 (5.1) | 107 (4.7) |
|  | 256 | 57 (3.1) | 47 (3.5) | 58 (4.9) | 57 (2.9) | 89 (4.6) | 101 (5.0) |
| versions, 5 GB | 4 | 139 | 125 | 185 | 135 | 213 | 260 |
|  | 16 | 61 (2.3) | 62 (2.0) | 78 (2.4) | 58 (2.3) | 89 (2.4) | 113 (2.3) |
|  | 64 | 54 (2.6) | 54 (2.3) | 75 (2.5) | 51 (2.6) | 88 (2.4) | 132 (2.0) |
|  | 256 | 63 (2.2) | 56 (2.3) | 100 (1.9) | 65 (2.1) | 140 (1.5) | 141 (1.8) |
| balanced, 5 GB | 4 | 236 | 167 | 395 | 185 | 548 | 757 |
|  | 16 | 78 (3.0) | 68 (2.4) | 120 (3.3) | 69 (2.7) | 169 (3.2) | 199 (3.8) |
|  | 64 | 56 (4.2) | 52 (3.2) | 70 (5.7) | 51 (3.6) | 100 (5.5) | 125 (6.0) |
|  | 256 | 63 (3.7) | 47 (3.5) | 62 (6.4) | 74 (2.5) | 106 (5.2) | 116 (6.5) |
| 1 MB a worker | 4 | 32 | 30 | 31 | 30 | 35 | 52 |
|  | 16 | 32 | 32 | 33 | 31 | 36 | 48 |
|  | 64 | 39 | 39 | 42 | 42 | 51 | 63 |
|  | 256 | 54 | 77 | 61 | 50 | 82 | 76 |

![Speed-up on a chain, against linear](scaling-runs/speed-up.svg)

On the 32 GB chain that is **44 to 61% of linear at 64 machines, against a target of 70%**, and 16 to 27% at 256 cores.
The one-core rows pool two rounds, which apart gave 36 to 73%. The tasks themselves scale. What is left doesn't shrink with more machines:

| Q1 on 32 GB, second round, ms | 4 machines | 64 |
|---|---|---|
| the mean worker's tasks | 646 | 41 |
| calling the workers, and waiting for the last | 111 | 24 |
| planning and solving | 4 | 4 |
| HTTP, and recording the answer in the catalog | 21 | 20 |

70% would need 70 ms in all. The last row is three round trips in a row, and a late worker's lag is about as short as handing its tasks over.
So more machines pay while each has a few hundred megabytes or more: on 64 GB, 64 machines reach 67 to 79% of linear over 16.

## Measured: shape, on 64 machines

```sh
spinecut bench shapes --all-queries --size 10GB --formats xml,json \
  --shapes balanced,chain,caterpillar,left-comb,right-comb,records,versions
```

The documents take turns. A deep shape's row is its ratio to the balanced document, or to `records` for a class that needs text.

| Document | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Worst other class |
|---|---|---|---|---|---|---|---|
| balanced.xml, ms | 72 | 65 | 96 | 62 | 122 | 154 |  |
| chain.xml | 0.83 | 0.86 | 0.78 | 0.95 | 0.73 | 0.80 | 1.07, `ANCESTOR_VALUES` |
| caterpillar.xml | 0.91 | 1.00 | 0.83 | 0.99 | 0.80 | 0.94 | 1.15, `SIBLING` |
| left-comb.xml | 0.86 | 0.97 | 0.85 | 0.98 | 0.89 | 0.92 | 1.12, `ANCESTOR_VALUES` |
| right-comb.xml | 0.96 | 0.93 | 0.82 | 0.96 | 0.88 | 0.94 | 1.04, `ANCESTOR_VALUES` |
| versions.xml | 0.91 | 1.00 | 0.87 | 0.99 | 0.90 | 0.86 | 1.50, `MIXED_LOWER_CASE` |
| balanced.json, ms | 163 | 131 | 160 | 125 | 239 | 277 |  |
| chain.json | 0.85 | 1.06 | 1.02 | 1.10 | 0.88 | 1.00 | 1.22, `ANCESTOR_VALUES` |
| caterpillar.json | 1.09 | 1.22 | 1.13 | 1.24 | 0.96 | 0.95 | 1.44, `ANCESTOR_VALUES` |
| left-comb.json | 1.03 | 1.09 | 1.13 | 1.10 | 0.94 | 0.89 | 1.38, `ANCESTOR_VALUES` |
| right-comb.json | 1.03 | 1.18 | 1.10 | 1.17 | 0.97 | 0.92 | 1.36, `DATES` |
| versions.json | 0.67 | 0.70 | 0.65 | 0.71 | 0.52 | 0.63 | 1.63, `MIXED_CONTAINS` |

The targets are 1.2 on Q1 to Q4 and 2 on the rest. **Q2 and Q4 on the JSON caterpillar miss.** Its tasks take 1.2 to 1.3 times as long. In Q4, finding parents
in its tiles falls back to a general scan. At 1 GB the worst ratios are 1.18 (Q3 on versions.xml) and 1.60 (`ANCESTOR_VALUES` on left-comb.xml).

From 1 to 10 GB no class's wait grows more than 8.9 times on any shape, nor its tasks' time more than 12.4 times. Each class on its slowest shape, in ms:

| Class | 1 GB | 10 GB | Class | 1 GB | 10 GB |
|---|---|---|---|---|---|
| `Q1` | 63 | 177 | `CHILD_AGGREGATE` | 104 | 302 |
| `Q2` | 58 | 161 | `MATCHING_NODES` | 103 | 251 |
| `Q3` | 68 | 181 | `TOP_K` | 87 | 221 |
| `Q4` | 62 | 154 | `NUMERIC_GROUP` | 93 | 329 |
| `Q5` | 82 | 239 | `HEIGHT` | 78 | 151 |
| `Q6` | 127 | 353 | `HEAVIEST_PATH` | 169 | 615 |
| `STRING_EQUALITY` | 38 | 78 | `VERTEX_COVER` | 80 | 168 |
| `CONTAINS` | 44 | 105 | `DIAMETER` | 182 | 893 |
| `CHILD_FIELD` | 49 | 84 | `CIRCUIT` | 131 | 586 |
| `DECIMAL_SUM` | 41 | 101 | `ORDERED_FOLD` | 107 | 359 |
| `GROUP` | 81 | 204 | `REGEX` | 53 | 199 |
| `SIBLING` | 104 | 353 | `DATES` | 124 | 744 |
| `FOLLOWING` | 68 | 175 | `MIXED_CONTAINS` | 155 | 845 |
| `POSITION` | 94 | 309 | `MIXED_REGEX` | 184 | 1,070 |
| `NEAREST_ANCESTOR` | 71 | 159 | `MIXED_LOWER_CASE` | 170 | 963 |
| `SET_OPERATIONS` | 72 | 179 | `SECOND_PRECEDING` | 535 | 3,799 |
| `DOCUMENT_AGGREGATE` | 98 | 221 | `ANCESTOR_VALUES` | 751 | 6,027 |

Query traffic at 5 GB, in bytes a chunk. `GROUP` sends 2 to 5 KB a chunk, and a set of values up to 37 KB on a deep shape.

| Document | Depth | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 |
|---|---|---|---|---|---|---|---|
| chain | 1,000 | 34 | 37 | 50 | 38 | 66 | 90 |
| chain | 325 million | 27 | 29 | 43 | 29 | 58 | 88 |
| caterpillar | 1,000 | 34 | 37 | 50 | 39 | 66 | 90 |
| caterpillar | 124 million | 37 | 39 | 56 | 38 | 77 | 111 |

## Measured: 1,000 workers

Each host ran `spinecut workers --count N` once, with `warmup = off`. Then
`spinecut bench shapes --size 100GB --depth 300000000 --shapes chain,balanced`, after 19 queries of each class on each document. In brackets is the first of those.

| Document | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 |
|---|---|---|---|---|---|---|
| chain, 97 GB | 154 (6,904) | 124 (700) | 200 (8,834) | 128 (664) | 246 (5,861) | 424 (2,740) |
| balanced, 100 GB | 153 (1,807) | 122 (705) | 224 (1,430) | 128 (1,871) | 351 (695) | 354 (1,259) |
| balanced, 1 GB | 60 | 56 | 62 | 58 | 97 | 112 |

The first queries take seconds, since 31 new JVMs compile on each host's 8 cores. In production, run one worker on a host.

| What | Measured |
|---|---|
| From the first command until all 1,000 were up | 53 s |
| Chunks in the chain | 8,504 |
| Planning and solving the skeleton | 10 to 18 ms for Q1 to Q4 |
| Sockets | 961 on each catalog node; 1,027 and 1,965 on the two coordinators |
| CPU in the minute around the loss below | 0.24 cores on the catalog's leader and about 0.11 on the others; 0.6 and 1.4 on the coordinators |

## Measured: the busy hour

`spinecut bench busy-hour --plain`, for 45 to 100 s, with no re-ingest but in the last row. Waits leave out text searches. No query was refused or answered wrongly.

| Workers | Largest document | Queries/s | p50 ms | p99 ms | Worst ms |
|---|---|---|---|---|---|
| 16 of one core | 8 GB | 3 | 131 | 522 | 580 |
|  |  | 6 | 224 | 767 | 880 |
|  |  | 9 | 381 | 1,111 | 1,257 |
| 64 of one core | 32 GB | 4 | 229 | 621 | 697 |
|  |  | 6 | 335 | 1,027 | 1,169 |
|  |  | 8 | 488 | 1,344 | 1,583 |
|  |  | 10 | 787 | 2,155 | 2,236 |
| 32 of 8 cores | 32 GB | 20 | 122 | 358 | 436 |
| 1,000 on 256 cores, with a re-ingest, **two hosts destroyed** | 8 GB | 4 | 221 | 805 | 1,031 |

In the last row two of the 32 hosts went at once, 37 s in, with copies of 5,697 of the 31,634 chunks. The longest wait in the next
four seconds was 728 ms, and the worst came during the repair. Every chunk had three copies again 42 s after the loss.

## Measured: cold disks and ingest

Q1 on 5 GB after evicting the chunks from memory, as the median of three, and in brackets warm. A VM's disk may itself be cached by its server.

| Machines | chain | caterpillar | versions |
|---|---|---|---|
| 4 | 322 (156) | 642 (174) | 558 (139) |
| 16 | 99 (60) | 118 (66) | 154 (61) |
| 64 | 113 (47) | 232 (49) | 125 (54) |

Piped uploads through one coordinator ran at about 100 MB/s in all on 4 one-core workers, and at 405 MB/s on 1,000 workers, which is near what its machine can send.

## Simulated: a coordinator at full size

```sh
SPINECUT_JAVA_OPTS="-Xms8g -Xmx8g" ./spinecut bench full-size --seconds 20 --seed 1
```

This runs the real planner, manifests, catalog state machine, driver and scheduler on 40 documents with
as many chunks as 1 to 4 TB have. Each is a small document cut finely, and simulated workers of 16 cores
replay its tasks' real outputs after 3 ms, so every answer is checked. It asks only Q1 to Q6, and has no gRPC, consensus log or
repair: a real coordinator does more.

The 4 TB caterpillar has 59,515 chunks and a manifest of 1.3 MB. Alone on 500 workers, Q1 to Q6 on it take 104 to 232 ms.
On all 40 documents through **one** coordinator of 8 cores, as p50 and p99 in ms:

| Queries/s | 500 workers | 1,000 workers |
|---|---|---|
| 4 | 126 and 379 | 132 and 431 |
| 10 | 118 and 397 | 147 and 557 |
| 20 | 4,738 and 10,625 | 4,750 and 14,611 |
| 20, on a faster machine (commit 002dd94, 10 s) | 93 and 367 | 85 and 309 |

So **20 queries/s is about the limit of one coordinator**, and a slow machine falls behind. Coordinators share nothing but the catalog, and clients take them in turn.

## Modelled

```sh
./spinecut bench model journal/scaling-runs/runs.csv --hours journal/scaling-runs/hours.csv --plots journal/scaling-runs
```

```
warm = fixed + passes × (6 ms + 33 µs × workers + 2 µs × chunks) + gigabytes × k ÷ cores × lag
lag  = 1 + spread × ln(workers) + cores ÷ chunks
cold = warm + stored bytes ÷ (workers × disk speed)
```

The form and the three constants were fixed before these runs. The rest is fitted to the 16 machines: `fixed` for each class, `k` for each class and
shape (69 to 460 in the table below), `spread` (0.06) and the disk (1,116 MB/s). Crowded hosts have their own `fixed` and `k`, from 125 workers on four hosts.
A busy hour is replayed with a line at each worker.

**It meets the aim of 25% only on one-core machines with warm disks.** On the runs that it was not fitted to:

| Cluster | Runs | Within 25% | Median error | Worst |
|---|---|---|---|---|
| 4 machines | 36 | 36 | −6% | −21% |
| 64 machines | 42 | 41 | −10% | −36% |
| 32 machines of 8 cores | 36 | 7 | −36% | −59% |
| 1,000 workers on 32 hosts | 18 | 2 | +33% | +52% |
| 4 and 64 machines, cold | 6 | 2 | −47% | −75% |
| busy hours on 64 machines and 256 cores, p50 | 5 | 1 | −29% | −37% |
| the same, p99 | 5 | 3 | −18% | −33% |

![Modelled against measured waits](scaling-runs/model.svg)

On 256 cores nearly all of a wait is the fixed part, which was 50 to 82 ms there and about half that on 16 machines. Those runs, and those on the four crowded hosts,
ran during other clusters' heavy ingest. That is the likely cause of both rows, but we have not repeated them apart.

For 500 machines of 16 cores and 40 documents of 4 down to 1 TB, in the busy hour's shapes, with no fault, no ingest and enough coordinators:

| Modelled | ms |
|---|---|
| Q1 to Q4 on 4 TB of XML, warm | 240 to 310 |
| Q5 and Q6 | 490 and 540 |
| Q1 to Q6 on 4 TB of JSON versions | 320 to 800 |
| a cold disk adds | 1,080 |
| p50 and p99 at 4 queries/s (workers 40% busy) | 410 and **1,180**, against a target of 2,000 |
| that p99, corrected by the worst error above | 1,750 |
| at 10 queries/s | the workers are 99% busy, and can't keep up |

The model has no term for a coordinator's merging of groups, so it is too hopeful about `GROUP` (660 ms).

## Sizing

These rules follow from the sections above, and share their limits.

| What | Rule | 40 documents, 100 TB of source |
|---|---|---|
| Worker disk | three copies of 13% (plain XML) to 50% (text in JSON) of the source, for each version kept; a document needs 2 to 3 times its share while it is ingested | 40 to 150 TB, and up to 12 TB more |
| Worker memory | page cache for one copy, since each chunk has a preferred one; and a heap of 256 to 512 MB a thread | 13 to 50 TB, and the heaps |
| Worker cores | a core for each 0.5 GB of the largest document, at 4 queries/s; more in proportion to the rate | 8,000 |
| Coordinators | one of 8 cores and an 8 GB heap for each 10 queries/s on terabyte documents | 1, and two spares |
| Uploaders | one, with its own coordinator, for each 400 MB/s on this network; a worker core takes 25 to 50 MB/s | |
| Catalog | five nodes of 2 cores, with `api = off` once there are separate coordinators | 29 MB of placements on 1,000 workers |

`./spinecut bench matrix --plain` prints `k` for your processor, in CPU milliseconds a gigabyte. Prefer few large workers to many small
ones: a pass costs one call to each, each compiles its own code, and a query waits for the slowest.

To fit the model to your own cluster, run [`bench shapes --trace`](../docs/internals/benchmarks.md#the-cluster) on large documents and on a megabyte for each
worker, and put the medians in a file like [runs.csv](scaling-runs/runs.csv).
