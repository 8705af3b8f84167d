# From 30 machines to 240

[The question and the method](a-workers-core.md) are those of the runs on 30. The same cluster was grown, so the documents and the first 30 VMs are the same. Workers are in five racks.
Every answer of the benchmarks was checked, and all were right. Each row is one run. The **first build** is about ee72fc87. The **second** is about 4d785225, without its pace of batches and its cap on the young generation.
It has this file's fixes, and others' too: compressed rows and larger partitions.

## Growing

The first build, with no joins or ingest, at 2 queries a second, since 30 workers couldn't carry 4. All 210 new workers started at second 120.

| Seconds | p50 ms | p90 | p99 | Tasks hedged |
|---|---|---|---|---|
| calm | 588 | 3,609 | 11,547 | 32,000 |
| 120 to 300 | 1,720 | 20,019 | **30,908, or 2.7 times** | 80,000 |
| 300 to 420 | 158 | 860 | 3,584 | 11,000 |

New workers took 93 s or more to warm up, and meanwhile only cost the old ones. Those were already half busy, and handshakes and copies took about a quarter more of the core that we watched,
although senders now give way to tasks. Then three `largest-servers` came within 5 s, and the line took 100 s to drain, because **hedging fed it**:

- A partition's task that waits over a second for rows looked stalled. All wait for the same holders, so 480 of one round's 504 ran twice. Now none is hedged for that until half of the calls have ended, or for 5 s.
- On a full core, tasks take three times as long, which looked like sickness. Up to 80% of a pass went to workers that were as far behind, and read their copies from disk. After a second, a helper must now have no other query waiting, or have ended its share.
  Refusing busy helpers from the start failed two simulated tests.

Growth was not run again with these. We also profiled a handshake, expecting cryptography. TLS itself had 2.5% of the samples, and the rest was gRPC's cold code and its compiling, with no peak.

## Each form alone

`--alone 2`, with joins. Wait in ms; task time in s.

| | 30, first build | 240, first | 240, second |
|---|---|---|---|
| `changesets/look-up` | 55; 0.5 | 76; 0.4 | 55; 0.9 |
| `changesets/editors-by-year` | 647; 15 | 225; 18 | 232; 21 |
| `changesets/newcomers-a-year` | 1,710; 36 | 1,589; 172 | 867; 45 |
| `mastodon/largest-servers` | 2,792; 48 | 1,491; 99 | 1,141; 82 |
| `discogs/common-track-titles` | 5,088; 98 | 2,823; 249 | 1,870; 172 |
| `reviews/join-lowered-ratings` | 2,199; 23 | 3,687; 141 | 2,182; 83 |
| **90 forms, ÷ 30:** geometric mean | | 0.94; 1.7 | 0.73; 1.8 |
| the worst | | 2.3; 11 | 2.3; 15 |
| forms over 1.2; over 1.5 | | 31; 48 | 14; 61 |

Two samples a form can't settle a ratio of 1.2, and the last column compares two builds. The worst in both is a join of set 5, which we didn't look into.
`bench keys --posts 20000000`, first build, three runs: `distinct-ids` took 748 to 1,441 ms on 30 and 445 to 515 on 240. `sound-references` took 2,945 to 5,026, and then 2,559, 1,337 and 1,558.

| What grows with the cluster | State |
|---|---|
| A call between two of 240 workers costs over 1 ms, where `Traffic` assumed 0.3, so it chose 240 × 240 calls | Fixed. By itself, at 1 or 3 ms: `newcomers-a-year` from 1,659 and 2,151 ms to 499, 590, 661 and 1,078, with a sixth of the task time. The line through 30 and 240 is a guess at 500 |
| Each worker that was suspect for a moment had all introduced again, so queries never stopped sharing their reducers | Fixed; not timed apart |
| Pauses of 60 to 220 ms after each marking, of which every pass met one | Gone. Young collections of 40 to 70 ms then showed, hence the cap. Two workers of 30 still had a full one of 0.3 s in 100 s, which `Heap` had asked for |
| A pass calls every worker that has a chunk: 30 to 60 ms for tasks of 2 ms a worker. Eight chunks share each worker's cold caches, so light forms' task time doubles | Left. Covering the chunks with fewer workers needs the pass's cost beforehand |
| Each worker takes 160 to 270 ms to fetch and read a broadcast, and set 4's joins sent 75 to 94 MB through the coordinator | Left; [joins](joins.md) have changed since |
| A small table ends in two partitions of 120 to 240 ms | Partitions are sized otherwise since |

## The busy hour on 240

At 0.125 GB a core, with an ingest. Waits in ms.

| | p50 | p99 | The burst's p99 | Refused in the burst, of about 710 | Tasks hedged in the run |
|---|---|---|---|---|---|
| first build, no joins, 60 s | 183 | 3,028 | | | |
| second, with joins, 90 s | 272 | 2,638 | infinite; 49,000 of those answered | 206 | 210,000 |
| and batches paced by the coordinator's cores | | | 41,379 | 0 | 58,000 |
| through three coordinators of 8 cores instead | | | 23,534 | 0 | 38,000 |

**In the burst the bottleneck moved to the coordinators,** which were the catalog's five machines of 2 cores. Passes of 2 ms a worker took 1 to 2 s, and once no leader answered for 10 s. A coordinator allowed 25,000 batches a second, which we had
measured on a larger machine with no tunnel. That now falls with its cores. With 8 cores the workers are the limit: they did 210 to 250 task seconds a second, and 24 queries a second need about 290.

## A rolling restart

The second build, with no joins or ingest. A rack of 48 restarts at once, and takes 90 to 150 s to warm up.

| | p50 ms | p99 | ÷ calm |
|---|---|---|---|
| calm, 60 s | 189 | 1,308 | |
| one rack, and the next 120 s later | 193 | 2,168 | 1.7 |
| a third 35 s after that | 296 | 2,787 | 2.1 |
| a fourth and fifth, 30 s apart | 9,432 | **34,027** | 26 |

So it holds while each rack is awaited, as the manual asks, and collapses once some chunks have no warm copy. Six tiny tasks took 2 to 9 s on a worker that was warming up and meeting 239 others, and every query needs those chunks.
Our own restart of the catalog spoiled the end of that run, with 58 refusals that the last row leaves out. Not tried: stopping a warm-up while real tasks come. It only gives way between its queries, and for 4 s at most.

## For 500 machines

[Benchmarks](../docs/internals/benchmarks.md#at-full-size) has the commands. They were rehearsed with 49 GB on 240 workers, where Q1 to Q6 took 96, 72, 59, 61, 146 and 223 ms.

- **Don't upload from every worker.** 240 uploaders through five small coordinators moved 1 GB/s, and within three minutes half of the 30 that we looked at had given up, on `TOO_MANY_TRANSFERS` or a broken request.
  A machine of 8 cores with its own coordinator and 8 connections sent 150 to 330 MB/s.
- **Preparing the sets' answers is the longest step.** It took 1 to 6 minutes a document on 8 cores at 30 GB, so expect up to 100 at 500 GB. Do it before there is a cluster.
- Use coordinators of 8 cores, and wait until no worker is warming.
