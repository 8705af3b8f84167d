# The first engine, measured on one host

These are the figures, targets and methods of release 0.1.0, as its manual gave them. "The busy hour" here is the one that `--plain` now plays.
The manual has the current [performance](../docs/reference/performance.md) and [scaling](../docs/reference/scaling.md).

Spinecut's time grows linearly with a document's size, and hardly with its depth. At the target's 1 GB a core, the busy hour's p99
**depends on how fast the cores are**: 0.65 s at best, and 26 s where they are three times slower and overloaded. At half that size the slow cores keep it under 1 s.
[Benchmarks](../docs/internals/benchmarks.md) explains the commands, which check every answer.
[Scaling](first-engine-scaling.md) covers many machines.

## Hardware

| Host | What it is |
|---|---|
| A | a VM with 32 vCPUs of an AMD EPYC (family 25, AVX2 but no AVX-512) and 125 GB, running only these benchmarks |
| B | a VM with 32 vCPUs of an AMD EPYC (family 26, AVX-512) and 125 GB, mostly busy with other work |

Both share their servers with other VMs, and the same work on host B takes up to 2.4 times the CPU time from one hour to the next.
Figures are from commit cc7e25c unless they say otherwise. A cluster is five catalog nodes and four workers on one
host, with all three copies on one disk. A "core" is a vCPU. Data is in the page cache; [Scaling](first-engine-scaling.md) has cold disks.

## Against the targets

| What | Must | Goal | Measured | Verdict |
|---|---|---|---|---|
| Busy-hour p99, 1 GB a core | 1 s | 250 ms | [0.65 to 26 s](#the-busy-hour), by the cores' speed. At half that size, 0.95 and 0.99 s on slow cores | **missed** in seven of nine runs |
| A burst of 20 queries/s on top | no errors, drained in 30 s | p99 1 s | [no errors, drained in 105 to 230 s](#the-burst) | **missed** |
| Extra wait, worker killed or paused | 1 s | 200 ms | [worst 1,417 ms killed, 605 paused](#faults) | **missed** by a kill |
| The same, coordinator or leader | 3 s | 1.5 s | worst 1,119 ms for a coordinator, 2,501 for the leader | Must met, unless overloaded |
| Q1, Q2, Q4 against DuckDB | 5× | 20× | [8.4 to 19.9×](#beside-other-engines) | Must met |
| Q3 against DuckDB | 30× | 100× | 77× balanced, 130× on a chain | Must met on these two shapes |
| Q3 a core against C++ on simdjson's tree | 2× | 5× | JSON: balanced 0.9×, caterpillar 1.8×, chain 9.3× | **missed**, but for the chain |
| Deep ÷ balanced, Q1 to Q4, 64 workers | 1.2 | 1.05 | [at 10 GB](first-engine-scaling.md#measured-shape-on-64-machines), XML 1.00 and JSON 1.24; at 1 GB, 1.18 | Goal met in XML at 10 GB; **missed** by two cells in JSON |
| The same, other classes | 2 | 1.5 | at most 1.63 in the benchmark's classes. [Some other queries](../docs/reference/queries.md) cost more on one core | Must met by those classes |
| Speed-up, 4 to 64 machines | 70% | 90% | [44 to 61%](first-engine-scaling.md#measured-speed-up) on a 32 GB chain, and less on 5 GB | **missed** |
| 100 GB on 1,000 workers | 500 ms | 150 ms | [122 to 224 ms](first-engine-scaling.md#measured-1000-workers) once warm; first queries up to 8.8 s | Must met once warm |
| Query traffic a chunk, depth 10³ and 3 × 10⁸ | 1 KB | | on a chain, [at most 90 and 88 bytes](first-engine-scaling.md#measured-shape-on-64-machines) | Must met |
| Ingest a core ÷ Aalto or Jackson | 1× | 2× | [plain shapes](#one-core): XML 0.78 to 1.30, JSON 0.61 to 0.98; with text 0.36 to 0.91 | **missed** in 14 of 18 cells |
| Ingest on 32 cores | 1 GB/s | linear | [`random` 1,020 to 1,114 MB/s](#through-a-cluster) on warm nodes; other shapes 681 to 841 | Must met by `random`; **missed** by the others |
| One stored copy, first six shapes | 25% | 15% | XML 13.1 to 15.3%, JSON 19.6 to 21.3% | Must met |
| A worker's heap at any depth | 256 MB | | 256 MiB [ingested and queried 1.6 billion levels](#size-faults-and-huge-values) | Must met; the default is larger |
| An idle worker | 150 MB | 1,000 on a host | [194 MB](#small-things) | **missed**; Goal not measured |
| A tiny document, by API | 30 ms | 10 ms | [11.5 ms, and 8.2 once warm](#small-things) | Must met |
| The same, by command line | 400 ms | 150 ms | median 252 ms | Must met |
| Busy-hour p99 on 500 machines, by a model | 2 s | 500 ms | [1.2 s](first-engine-scaling.md#modelled), by a model that holds only on one-core machines | not validated |

## The busy hour

The nine nodes run on 8 vCPUs, with the default heap of 1 GiB a worker, and the load and its generator on others:

```sh
taskset -c 0-7 ./spinecut up --dir DIR
taskset -c 8-11 ./spinecut bench busy-hour --plain --dir DIR --cores 8 --keep --seed 31 --size 8GB --seconds 120 --trace FILE
```

These are the runs at 4 queries/s without faults, on three seeds, by the mean time of a query's tasks (`taskMillis` in the trace). *Load* is that time × the rate ÷ 8 cores.
No query was refused or answered wrongly, and waits leave out text searches. With under 100 queries the p99 is the worst wait.

| Size | Host, commit | Nodes | Queries | Tasks, ms | Load | p50 ms | p99 ms | Re-ingest MB/s |
|---|---|---|---|---|---|---|---|---|
| **1 GB a core** | B, near cc8473e | after the ingest | 242 | 851 | 43% | 187 | **647** | 393 |
| | the same | warm | 120 | 1,047 | 52% | 236 | **1,029** | |
| | the same, with a profiler | warm | 204 | 1,074 | 54% | 258 | **969** | 281 |
| | B, ea7bea4 | new | 242 | 1,218 | 61% | 361 | **1,454** | |
| | B | warm | 479 | 1,545 | 77% | 612 | **3,265** | 126 |
| | A, ea7bea4 | warm | 276 | 1,931 | 97% | 4,633 | **7,591** | 110 |
| | B | new | 479 | 2,044 | 102% | 11,851 | **15,081** | 61 |
| | A, 1a505a8 | new | 276 | 2,380 | 119% | 12,990 | **21,590** | 93 |
| | A, ea7bea4 | new | 276 | 2,570 | 128% | 17,913 | **26,384** | 87 |
| 0.5 GB a core | A | new | 241 | | | 303 | 952 | 182 |
| | A | warm | 241 | | | 293 | 994 | 192 |

The four runs at the top were an hour and a half before the last two on host B, whose speed fell meanwhile: an older build, run beside the newer, had slowed as much.
Text searches had a median of 0.3 to 0.6 s in those four. In an overloaded run they wait as long as the rest.

![Wait against load](images/wait-against-load.svg)

At lower rates, on the warm nodes of host B in its slow hour:

| Queries/s | Queries | Tasks, ms | Load | p50 ms | p99 ms | Re-ingest MB/s |
|---|---|---|---|---|---|---|
| 1 | 43 | 1,454 | 18% | 250 | 854 | 341 |
| 2 | 119 | 1,601 | 40% | 332 | 1,155 | 255 |
| 3 | 174 | 1,398 | 52% | 407 | 1,298 | 239 |

**Why it misses.** At 4 queries/s the p99 crosses 1 s at about 1 CPU second a query. On slower cores the heaviest query alone takes most of a second, and a queue forms. The catalog nodes take a further tenth of the
cores once warm, and with the JIT about a quarter while they are new. In a worker's profile no method has over a tenth of the time. The
largest are the fold's loop, moving bits between rows and parentheses, and fetching and checking a tile's sections. Holding host B to AVX2 costs
under a third more on most cells, so host A's cores are simply slower. [The journal](the-busy-hour-at-size.md) has the profile.

### The burst

`--burst` at 1 GB a core, so 24 queries/s for 30 s. Nothing was refused, but draining within 30 s would need 0.55 CPU seconds a query.
[Sharing scans](shared-scans.md) saved at most a sixth.

| Host, commit | Queries | p99 ms | Drained after | p99 ms in the calm before it |
|---|---|---|---|---|
| B, near cc8473e | 715 | 103,209 | 105 s | above |
| B, ea7bea4 | 696 | 116,855 | 119 s | above |
| A, ea7bea4 | 797 | 229,451 | 230 s | 25,229 |

### Faults

`--seconds 150 --fault-seconds 5` with all six faults, at 1 GB a core on new nodes of host B and commit 6b9c34d, at a load of 57%. All 628 queries were
answered rightly, with a p50 of 346 ms and a p99 of 2,098. The extra wait includes the queue behind the six queries that arrive with each fault.

| Fault | Queries that met it | Median extra wait, ms | Worst, ms |
|---|---|---|---|
| worker killed | 29 | 122 | 1,417 |
| worker paused | 25 | 139 | 605 |
| coordinator killed | 28 | −48 | 523 |
| coordinator paused | 27 | 126 | 1,119 |
| leader killed | 31 | 767 | 1,467 |
| leader paused | 31 | 1,196 | 2,501 |

One of four workers is a quarter of the cores. On host A the same run was overloaded throughout: all 713 answers were right, and the p99 was 31 s.

### Against the baseline

`taskset -c 0-7 ./spinecut bench busy-hour --plain --size 1GB --seconds 60` on host A, alternating with [the baseline](baseline.md), commit d3f42df.
That is 0.125 GB a core, and the eight cores also run the load and the re-ingest. Each run has new nodes with that
commit's defaults, and a fresh seed. No query was refused or answered wrongly.

| Run | Commit | Seed | Queries | p50 ms | p99 ms | Worst ms | Tasks hedged | Re-ingest MB/s |
|---|---|---|---|---|---|---|---|---|
| 1 | baseline | 55689 | 231 | 330 | 2,220 | 3,586 | 10,034 | 124 |
| 2 | 5b9c3ab | 401821 | 256 | 108 | **354** | 398 | 315 | 226 |
| 3 | baseline | 534299 | 246 | 583 | 4,228 | 4,903 | 11,516 | 111 |
| 4 | 5b9c3ab | 39742 | 267 | 118 | **337** | 378 | 618 | 224 |
| 5 | baseline | 871687 | 278 | 319 | 4,976 | 5,621 | 12,089 | 126 |
| 6 | 5b9c3ab | 447502 | 247 | 108 | **313** | 358 | 365 | 235 |

A second series gave 8,263, 2,719 and 1,285 ms for the baseline, and 301 and 287 for cc7e25c. The output of its third run of cc7e25c was lost unread.

| What the gain cost | |
|---|---|
| Ingest time | none at this load, where the re-ingest is faster. Under a load that never lets up, it [gets a tenth of the time](giving-way.md) |
| Disk | none on the plain shapes. Text takes about 2 points more of its source, in a codec that is quicker to write. A deep document needs [several times its size](#size-faults-and-huge-values) while it is ingested |
| Memory | the default heap is 512 MiB a worker thread, where 256 MiB a worker meant [frequent full collections](giving-way.md) |

[Promises](../docs/reference/promises.md) has the results of the fault checks.

## Beside other engines

`bench/peers.sh --items 300000000 --shapes balanced --peers duckdb --limit 40 --runs 3` on 8 cores of host B and commit 3a13757, and the same for `chain` beside it.
The documents are 3.9 and 4.6 GB of XML. Times are medians, in ms, and DuckDB's are of its best formulation. The engines ran minutes apart, and the host's speed drifts.

| | Balanced: Spinecut's API | DuckDB | Ratio | Chain: Spinecut's API | DuckDB | Ratio |
|---|---|---|---|---|---|---|
| Q1 | 113 | 1,143 | 10.1 | 101 | 2,016 | 19.9 |
| Q2 | 107 | 904 | 8.4 | 81 | 838 | 10.3 |
| Q3 | 162 | 12,403 | 76.5 | 151 | 19,563 | 130 |
| Q4 | 86 | 849 | 9.8 | 95 | 1,422 | 15.0 |
| Reading one stored copy at about 55 GB/s | 10.7 | | | 11.5 | | |

DuckDB's Q3 is far quicker on smaller documents. On a caterpillar of 100 million elements it took 813 ms in an earlier run, and at that rate the ratio would be about 16.

Saxon and BaseX can't take these depths, and use one core. `bench/peers.sh --items 5000000 --depth 1000 --shapes caterpillar
--peers saxon,basex --runs 3 --limit 4` on 8 cores of host A and the older commit c4ccb70, in ms. At 67 MB, much of Spinecut's wait is fixed cost on new nodes.

| | Q1 | Q2 | Q3 | Q4 |
|---|---|---|---|---|
| Spinecut's API | 87 | 70 | 80 | 37 |
| Saxon-HE | 92 | 167 | 3,370 | 138 |
| BaseX | 223 | 454 | unfinished in 4 s | 66 |

A C++ loop over simdjson 3.0.1's tree, which isn't in this repository, ran Q3 on 20 million elements of JSON from a generator
of its own. Parsing isn't timed, and it had no huge pages. In ms a GB on one core of host A, beside `bench matrix --plain --megabytes 64` on commit ea7bea4, run on another day:

| | Balanced | Caterpillar | Chain |
|---|---|---|---|
| C++ | 636 | 1,393 | 6,808 |
| Spinecut | 699 | 769 | 735 |

**Why it misses.** Spinecut is 7 to 15 times above the memory floor, so the limit is CPU. A query unpacks and scans every
tile, one operator at a time, and these documents' uniform values leave no tile to skip. In JSON every field is a row, and no line of the profile is over 10%.
See [scans by words](scans-by-words.md) and [the kernels' history](kernels.md).

## Shape and depth

`taskset -c 0-7 ./spinecut bench shapes --size 1GB --queries Q1,Q2,Q3,Q4,Q5,Q6 --warmups 8` on host A, with `--formats json` beside it on eight other cores.
A cell is the median wait of seven in ms, and in brackets that of the first query of its class on that document.

| Document | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 |
|---|---|---|---|---|---|---|
| balanced, XML | 51 (231) | 41 (49) | 79 (139) | 40 (52) | 77 (104) | 98 (153) |
| random, XML | 56 (196) | 49 (53) | 78 (75) | 41 (41) | 78 (90) | 91 (130) |
| chain, XML | 39 (138) | 36 (37) | 67 (256) | 35 (32) | 62 (276) | 77 (252) |
| caterpillar, XML | 41 (144) | 41 (44) | 73 (91) | 35 (39) | 68 (87) | 84 (131) |
| left-comb, XML | 39 (132) | 39 (47) | 66 (68) | 35 (44) | 62 (70) | 82 (111) |
| right-comb, XML | 42 (90) | 40 (51) | 72 (76) | 39 (43) | 64 (92) | 78 (96) |
| versions, XML | 43 (86) | 37 (42) | 54 (197) | 35 (30) | 46 (70) | 64 (77) |
| balanced, JSON | 147 (447) | 101 (126) | 130 (179) | 90 (100) | 155 (174) | 189 (371) |
| chain, JSON | 128 (336) | 102 (125) | 144 (403) | 89 (82) | 174 (268) | 185 (464) |
| caterpillar, JSON | 147 (291) | 118 (152) | 145 (207) | 104 (111) | 190 (214) | 183 (349) |

The XML chain is 65 million levels deep, and the JSON one 82 million. [Scaling](first-engine-scaling.md#measured-shape-on-64-machines) has every class of query at 1 and 10 GB.

![Time against depth](images/time-against-depth.svg)

The plot is from host B and commit 9a01070: `bench shapes --shapes balanced,chain --size 1GB --depth N
--runs 11 --warmups 5` on 8 cores. Its chains have 0.9 to 1.1 GB.
[Another plot](images/designs-against-depth.svg) sets this design beside the ones that lost.

## The engine alone

`./spinecut bench matrix --plain --runs 41 --megabytes 96` with a node's JVM flags, on host B, near commit 6b9c34d: CPU ms for
each GB of source. At 1 GB a core, that is also the least wait in ms on an idle cluster. In brackets is the same with `-XX:UseAVX=2`, run beside it under a profiler.

| Document | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 |
|---|---|---|---|---|---|---|
| balanced, XML | 102 (116) | 79 (90) | 189 (240) | 80 (88) | 244 (314) | 360 (409) |
| chain, XML | 94 (78) | 95 (69) | 188 (173) | 97 (73) | 216 (228) | 390 (275) |
| caterpillar, XML | 143 (216) | 114 (116) | 178 (234) | 113 (112) | 265 (470) | 338 (364) |
| versions, XML | 96 (93) | 86 (86) | 121 (91) | 62 (59) | 90 (105) | 134 (209) |
| balanced, JSON | 345 (352) | 271 (275) | 368 (407) | 264 (291) | 452 (517) | 577 (620) |
| chain, JSON | 264 (312) | 240 (267) | 368 (451) | 246 (271) | 423 (535) | 526 (608) |
| caterpillar, JSON | 543 (517) | 339 (447) | 455 (569) | 310 (359) | 550 (654) | 718 (743) |
| versions, JSON | 122 (125) | 106 (111) | 130 (151) | 100 (118) | 151 (172) | 236 (243) |

| Document | String equality | Child field | Decimal sum | Group | Text search |
|---|---|---|---|---|---|
| versions, XML | 34 (44) | 35 (52) | 67 (90) | 163 (251) | 171 (351) |
| versions, JSON | 62 (68) | 54 (62) | 107 (121) | 361 (353) | 187 (302) |

The plain shapes' JSON has 1.8 times the nodes of XML in a GB. By `./spinecut bench numbers`, filters, sums, extremes and sums over an axis on 64-bit ids or doubles printed in full
cost 1.6 to 2.6 times what they cost on small integers, and folds 11 times or more. The [journal](exact-numbers.md) has each case.

## Ingest and stored size

### One core

`./spinecut bench ingest --size 64MB`, in MB a CPU second on one thread, on commit cb0f4bf and host B with other work running. The peer only parses;
Spinecut also pairs, encodes and seals. Ratios are of four runs, and the rest of the first.

| Shape | XML | Aalto | Ratio | Stored | JSON | Jackson | Ratio | Stored |
|---|---|---|---|---|---|---|---|---|
| balanced | 352 | 286 | 1.22, 1.21, 1.08, 1.14 | 15.3% | 227 | 241 | 0.88, 0.83, 0.84, 0.84 | 21.3% |
| random | 253 | 235 | 1.20, 1.30, 1.28, 1.21 | 14.5% | 226 | 245 | 0.89, 0.98, 0.94, 0.95 | 20.6% |
| chain | 151 | 296 | 0.83, 0.86, 0.78, 0.84 | 13.1% | 118 | 166 | 0.70, 0.73, 0.61, 0.63 | 19.6% |
| caterpillar | 281 | 272 | 1.06, 1.07, 1.01, 1.02 | 15.0% | 174 | 261 | 0.67, 0.74, 0.62, 0.65 | 21.0% |
| left-comb | 218 | 174 | 1.07, 0.92, 0.89, 0.97 | 14.5% | 159 | 248 | 0.64, 0.74, 0.63, 0.66 | 20.6% |
| right-comb | 262 | 260 | 1.01, 1.06, 1.10, 1.11 | 14.5% | 175 | 258 | 0.66, 0.66, 0.61, 0.66 | 20.6% |
| records | 331 | 432 | 0.79, 0.91, 0.75, 0.75 | 39.6% | 346 | 557 | 0.62, 0.61, 0.66, 0.60 | 49.3% |
| versions | 301 | 418 | 0.72, 0.72, 0.66, 0.68 | 35.1% | 252 | 590 | 0.43, 0.43, 0.36, 0.39 | 43.0% |
| threads | 484 | 601 | 0.81, 0.80, 0.65, 0.69 | 38.3% | 355 | 568 | 0.65, 0.61, 0.51, 0.52 | 44.3% |

**Why it misses.** No step stands out. In deep JSON a row has seven bytes, and each is tokenized, packed into a draft, unpacked and encoded.
On text the peers only find a string's end, where an ingest also copies it, tries it for a number and a dictionary, and compresses it.
[Ingest in bulk](ingest-in-bulk.md#a-last-look) has the profiles.

### Through a cluster

`bench/upload.sh 4` on commit a647de1 and all 32 cores of host B, with nothing else running. Each figure is one acknowledged upload of 4 GB, in MB/s.
All three copies go to one disk, which `dd conv=fdatasync` wrote at 1,437 MB/s before and 1,640 after.

| Document | Uploads in turn | The disk's writes meanwhile |
|---|---|---|
| `random` XML, on new nodes | 752 | 337 |
| `random` XML | 1,020, 1,099, 1,114 | 454 to 495 |
| `random` JSON | 1,046, 1,050, 1,086 | 662 to 687 |
| `caterpillar` JSON | 827, 838, 841 | 875 to 890 |
| `threads` XML | 748, 681, 760 | 1,277 to 1,423 |
| `records` JSON | 769, 783, 814 | 1,137 to 1,204 |
| `random` XML by 1, 2 and 4 uploaders of one connection each | 695, 799, 1,115 | 310 to 707 |

Shallow dense documents pass 1 GB/s once the nodes are warm. `threads` is near the disk's limit, and `records` takes about three quarters of it.
The caterpillar reaches neither limit: a third or more of the CPU is unused. It is sealed only after all of it is sent, and that step wasn't timed apart.
Four uploaders are 1.6 times as quick as one, far from linear. With other work on 40% of the cores, an earlier commit gave 483 to 1,066 MB/s.

### Size, faults and huge values

On commit cb0f4bf, with five new workers of 256 MiB heap, three busy cores for all nodes and uploaders, and the data in a RAM disk. Four uploaders
(`ingest --part K/4`) sent a JSON chain with a field after each child. Memory is the largest process's peak, without mapped files.

| Source | Levels | Faults | Time | Nodes' CPU | Worker | Coordinator | Peak disk | Stored, each copy |
|---|---|---|---|---|---|---|---|---|
| 2 GB | 164 million | none | 38 s | 101 s | 384 MB | 845 MB | 1.7 GB | 0.39 GB |
| 20 GB | 1.6 billion | an uploader killed and restarted, a worker killed | 161 s | 399 s, without that worker's | 458 MB | 1,091 MB | 18 GB | 3.9 GB |

Each made one version, whose three counts, depth and root-to-leaf sum equalled those of a separate scan of the file. Much of the smaller run is the JIT.

On two cores and the same heap, a text, a CDATA section, a comment and a JSON string of 1 GB each were ingested in 12 to 28 s. `contains` and
`string-length` gave the right answers on each.

## Small things

On host B in its slow hour, set up as for [the busy hour](#the-busy-hour):

- **A tiny document.** On host A, `bench shapes --items 100 --shapes balanced --queries Q1 --warmups 200 --runs 300` gave
  medians of 11.4 to 11.8 ms in three runs, and 7.5 to 9.1 ms after 3,000 queries. The worst was 44. Twelve runs of `./spinecut query` took
  214 to 262 ms, with a median of 252.
- **An idle worker** of 2 threads is 194 MB resident 150 s after its start, and a catalog node 300 MB. Little of that is heap:
  [the journal](the-jit.md#memory) has the parts.
- **TLS on the API** has [its own measurements](transport-security.md#tls-on-the-api). Mutual TLS between nodes is on in
  every figure here.
