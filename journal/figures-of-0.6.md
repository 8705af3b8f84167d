# The figures of 0.6.0 on one host

Every run behind [the manual's figures](../docs/reference/performance.md), beside release 0.5.0 (7d640650). No answer was wrong.

## Method

Two series ran, each on a fresh VM with 32 vCPUs of an AMD EPYC and 128 GB. The first measured 795f5b63, and the second dfa879a2, 26 commits later.
In each, the releases took turns three times, 0.5.0 first. A cell lists the three runs in order.

To fit in an hour, **four benchmarks ran side by side**, each under `taskset` on its own 8 cores with its own new cluster. They shared the disk, the caches and the memory's bandwidth, and the two releases didn't always have the same neighbours.
The new build's `bench` drove both releases' nodes, by `--spinecut` or `--dir`, with `SPINECUT_JAVA_OPTS=-Xmx12g` (6g in the first series). Clusters started by `up --cores 8` were given time for their warm-up.

## The busy hour

Second series. `--phases` was `first-hour` for 0.5.0, which has no projections.

```sh
spinecut bench busy-hour --sets 6 --size 8GB --seed 9317 --answers answers --prepare
taskset -c 0-7 spinecut bench busy-hour --sets 6 --size 8GB --seed 9317 --answers answers --phases settled
```

| | 0.5.0 | dfa879a2 |
|---|---|---|
| p50 ms | 162, 171, 182 | 91, 94, 105 |
| p90 | 496, 615, 605 | 264, 381, 305 |
| p99, the third worst of 229 | 1,217, 1,763, 1,420 | 588, 1,162, 775 |
| worst | 1,547, 2,137, 1,692 | **2,057, 2,865, 2,203** |
| task ms a GB | 134, 136, 143 | 78, 82, 81 |
| queries that read a projection | 0 | 50, 52, 52 |
| tasks hedged | 574, 90, 197 | 23, 272, 193 |
| the re-ingest, MB/s | 162, 148, 143 | 193, 170, 160 |
| the whole command, s | 396, 266, 263 | 500, 502, 517 |

None was refused. The new build's worst wait was always `join-former-issuers`, and its p99 `busiest-domains`. Both are on `certificates`, of which the re-ingest saved a new version in each run.
The other benchmarks had ended before the timed minute, except in 0.5.0's second and third runs. So the first pair is the fairest.

## Analysts' questions

Second series, with seeds 831, 832 and 833. Set 8 had been held back from all tuning, and set 6 is seen.

```sh
spinecut bench analysts --set 8 --seed 831 --phases first-hour,settled --keep --dir DIR    # 1 GB a document
```

All 30 questions of each set were right in both phases. **The figures cover 28:** our summary script keyed questions by name, and kept only the last of those that share one. So one pair in "first wait ÷ settled wait" is of two documents. It also cut names at 20 characters.
*Keyed* is the benchmark's term for a question that joins, groups or takes distinct values, with however few keys. The second phase of 0.5.0 is compared with the settled one, which follows a few more rounds and so has warmer code.

| | Set 8: 0.5.0 | dfa879a2 | Set 6: 0.5.0 | dfa879a2 |
|---|---|---|---|---|
| mean task ms a GB in the first phase, with builds beside it | 355, 343, 370 | **406, 377, 399** | 338, 348, 336 | **410, 387, 337** |
| first wait ÷ settled wait, geometric mean | 4.7, 4.5, 4.1 | **7.2, 7.3, 7.8** | 4.1, 4.2, 4.1 | **11.9, 11.8, 11.6** |
| keyed questions that read a projection | | 11, 11, 11 of 22 | | 17, 19, 17 of 21 |
| projections kept | | 13, 14, 14 | | 20, 22, 20 |
| their builds' times, summed, s | | 159, 138, 136 | | 326, 270, 270 |
| their size, MB | | 307, 352, 358 | | 459, 455, 470 |
| the documents' stored size, MB | 863, 854, 869 | 848, 839, 854 | 739, 704, 760 | 750, 715, 771 |

A form's ratio to 0.5.0 is the median of its three pairs. Their geometric mean is 0.51 on set 8 and 0.28 on set 6. One of the 56 is over 1.2: `narratives-by-countr…`, at 1.29. No other set was run.
**The seen set gains almost twice what the unseen one does.** On set 8, half of the keyed questions still read the source, and two of the six joins gain nothing.

Task ms a GB on set 8:

| Question | 0.5.0 | Settled | Keyed, from the source | Passes: 0.5.0; settled |
|---|---|---|---|---|
| `look-up` | 40, 39, 38 | 34, 40, 32 |  | 2; 2 |
| `latest-of-a-player` | 27, 22, 244 | 19, 18, 232 |  | 1; 1 |
| `results-of-a-line` | 188, 197, 198 | 95, 68, 80 | 80, 64, 80 | 1; 1 |
| `openings-of-the-stro…` | 185, 177, 203 | 220, 208, 159 | 156, 177, 168 | 1; 1 or 2 |
| `upsets-by-speed` | 103, 107, 111 | 124, 121, 120 | 111, 101, 89 | 1; 1 or 3 |
| `blunders-by-rating` | 90, 92, 97 | 98, 98, 83 | 90, 88, 76 | 1; 1 |
| `greatest-climbers` | 372, 343, 390 | 181, 198, 189 | 360, 355, 299 | 2; 1 |
| `length-by-ending` | 640, 634, 669 | 643, 611, 605 | 678, 624, 563 | 1; 1 |
| `join-results-of-rema…` | 535, 573, 563 | 44, 41, 37 | 524, 586, 525 | 5; 2 |
| `join-players-who-lef…` | 1,509, 1,479, 1,431 | 88, 94, 75 | 1,534, 1,478, 1,284 | 6; 1 |
| `reactions-to-a-drug` | 69, 62, 83 | 66, 61, 76 | 66, 58, 73 | 1 or 2; 1 or 2 |
| `two-by-two` | 53, 55, 56 | 57, 57, 54 | 55, 56, 44 | 1; 1 |
| `serious-a-month` | 85, 83, 89 | 80, 68, 60 | 82, 72, 72 | 1; 1 |
| `drugs-in-deaths` | 151, 209, 157 | 164, 200, 148 | 153, 158, 114 | 1; 1 |
| `drugs-taken-by-age` | 95, 85, 86 | 74, 37, 48 | 75, 69, 65 | 1; 1 or 2 |
| `suspect-batches` | 110, 103, 115 | 18, 22, 24 | 104, 102, 100 | 2; 1 |
| `narratives-by-countr…` | 48, 44, 66 | 62, 70, 60 | 46, 53, 40 | 1; 1 |
| `join-new-reactions` | 309, 287, 468 | 409, 327, 458 | 402, 257, 386 | 3 or 4; 3 or 4 |
| `join-first-called-mi…` | 244, 251, 242 | 26, 28, 29 | 246, 235, 205 | 5; 2 |
| `latest-contacts-with…` | 297, 216, 343 | 184, 113, 248 |  | 1; 1 |
| `shells-below-office` | 82, 87, 82 | 61, 60, 55 |  | 1; 1 |
| `started-by-a-program` | 190, 208, 197 | 47, 56, 44 | 126, 138, 120 | 3 or 4; 2 |
| `logins-with-an-argum…` | 70, 73, 102 | 70, 74, 80 | 65, 67, 77 | 2; 2 |
| `elevations-by-user` | 150, 135, 151 | 42, 39, 36 | 79, 76, 66 | 3 or 4; 2 |
| `sent-below-unsigned-…` | 516, 481, 464 | 278, 277, 265 |  | 2; 2 |
| `depth-of-a-program` | 164, 167, 165 | 160, 152, 139 |  | 3; 3 |
| `join-new-binaries` | 1,496, 1,761, 1,882 | 1,512, 1,727, 1,734 | 1,528, 1,646, 1,519 | 6; 6 |
| `join-logins-between-…` | 461, 394, 474 | 20, 19, 24 | 385, 419, 405 | 6; 1 |

On set 6:

| Question | 0.5.0 | Settled | Keyed, from the source | Passes: 0.5.0; settled |
|---|---|---|---|---|
| `look-up` | 27, 31, 24 | 20, 24, 19 |  | 2; 2 |
| `of-a-domain` | 16, 18, 21 | 11, 15, 19 |  | 1; 1 |
| `valid-by-issuer` | 57, 66, 65 | 20, 22, 22 | 54, 42, 50 | 1; 2 |
| `look-alike-names` | 117, 120, 120 | 111, 112, 114 |  | 1; 1 |
| `weak-keys-a-month` | 69, 75, 82 | 19, 21, 20 | 59, 45, 54 | 1; 1 |
| `busiest-domains` | 270, 387, 192 | 34, 34, 35 | 217, 312, 155 | 2; 1 |
| `customers-of-a-month` | 79, 86, 85 | 21, 24, 23 | 71, 55, 59 | 1; 3 |
| `logging-delay` | 247, 215, 234 | 216, 190, 241 |  | 2; 2 |
| `join-compromised-key…` | 232, 249, 249 | 18, 18, 16 | 200, 170, 189 | 3; 1 |
| `join-former-issuers` | 1,052, 608, 1,089 | 51, 52, 54 | 847, 502, 992 | 5; 2 |
| `prior-art` | 269, 262, 313 | 303, 236, 304 |  | 1; 1 |
| `portfolio-a-year` | 10, 46, 16 | 10, 19, 15 | 8, 34, 12 | 1; 1 |
| `top-assignees` | 56, 44, 48 | 45, 18, 47 | 45, 32, 34 | 1; 1 |
| `most-cited` | 395, 314, 337 | 23, 26, 24 | 254, 251, 303 | 2; 1 |
| `inventors-by-country` | 200, 101, 92 | 25, 27, 25 | 161, 77, 87 | 2; 2 |
| `days-pending-by-sect…` | 136, 142, 129 | 38, 41, 44 | 98, 101, 116 | 1; 1 |
| `international-teams` | 142, 159, 148 | 124, 130, 119 | 90, 102, 99 | 2; 2 |
| `join-whom-a-firm-cit…` | 68, 271, 172 | 15, 93, 40 | 52, 227, 147 | 3 or 5; 1 |
| `join-patents-citing-…` | 46, 141, 95 | 19, 37, 24 | 35, 102, 70 | 3; 1 or 2 |
| `lineage-a-month` | 149, 100, 242 | 25, 26, 25 | 90, 55, 128 | 1; 1 |
| `heirs-of-a-mutation` | 438, 384, 391 | 375, 335, 278 | 274, 234, 263 | 3; 3 |
| `recent-lineages` | 100, 121, 98 | 45, 52, 46 | 80, 88, 87 | 1; 2 |
| `exports-of-a-country` | 394, 416, 391 | 27, 33, 28 | 268, 242, 276 | 3; 2 |
| `recurrent-mutations` | 1,205, 1,244, 1,226 | 48, 51, 43 | 953, 962, 1,100 | 3; 1 |
| `greatest-divergence` | 453, 521, 469 | 397, 382, 381 |  | 1; 1 |
| `largest-clades-of-a-…` | 1,006, 999, 925 | 633, 602, 549 |  | 3; 3 |
| `join-sources-of-outb…` | 438, 471, 440 | 10, 12, 13 | 392, 381, 389 | 6; 1 |
| `join-labs-that-never…` | 637, 590, 829 | 64, 74, 73 | 542, 511, 709 | 4 or 6; 1 |

## Beside DuckDB and ClickHouse

Eight million JSON events, 3.8 GB, in the shape of JSONBench's. The harness and its generator are not in this repository; `bench/peers.sh --events 8000000 --chdb libchdb.so` asks the same kinds of query.
DuckDB is `duckdb_jdbc` 2.0.0.1 with typed nested columns. ClickHouse is npm's `chdb` 3.4.0, in JSONBench's sorted layout and in the order of arrival. Both run in the measuring process, and Spinecut over HTTP.

A figure is the median wait in ms of five queries with new literals, after a second of others. All engines agreed on all 70 answers of each run.
*Source* sends `projections=false`. *Settled* follows rounds of all the queries, until the list of projections was the same after two rounds in a row, or three in the second series. Nobody named a projection.
`join` is a rewrite by `group by`. `join-plain` is the same join as a user would write it: it took part in the settling, and is left out of the means.

| The best peer's wait ÷ ours, geometric mean of 14 | 0.5.0 | Source | Settled |
|---|---|---|---|
| dfa879a2 | 0.79, 0.70, 0.69 | 0.66, 0.64, 0.67 | 1.66, 1.48, 1.66 |
| without ClickHouse's sorted layout | 1.01, 0.89, 0.88 | 0.84, 0.82, 0.86 | 2.12, 1.90, 2.11 |
| 795f5b63 | 0.71, 0.75, 0.69 | 0.75, 0.88, 0.85 | 2.03, 1.85, 1.85 |
| without the sorted layout | 0.95, 0.94, 0.87 | 0.99, 1.09, 1.06 | 2.71, 2.30, 2.31 |
| with it, and with the peers' indexes | 0.52, 0.53, 0.47 | 0.55, 0.62, 0.57 | 1.49, 1.30, 1.24 |

**The later commit measured worse.** On the source it waited 1.20, 1.08 and 1.03 times as long as 0.5.0, where the earlier one had 0.96, 0.86 and 0.81.
Its neighbours were heavier: three other clusters were ingesting or building. We didn't run the two commits side by side, so a regression between them isn't ruled out.

Second series:

| Query | DuckDB | ClickHouse, sorted | ClickHouse, plain | 0.5.0 | Ours, source | Ours, settled |
|---|---|---|---|---|---|---|
| J1 | 7.6, 7.6, 7.3 | 18, 17, 19 | 17, 19, 19 | 70, 50, 74 | 30, 23, 29 | 34, 51, 31 |
| J2 | 322, 330, 343 | 299, 286, 314 | 467, 480, 509 | 600, 620, 591 | 497, 558, 501 | 38, 43, 44 |
| J3 | 90, 78, 86 | 64, 56, 67 | 80, 72, 71 | 65, 60, 78 | 73, 65, 64 | 53, 56, 60 |
| J4 | 90, 95, 93 | 48, 57, 41 | 102, 102, 104 | 111, 106, 111 | 123, 113, 117 | 47, 55, 44 |
| J5 | 98, 100, 97 | 44, 40, 43 | 106, 111, 101 | 106, 100, 120 | 142, 126, 121 | 60, 57, 52 |
| lookup | 94, 104, 94 | 152, 146, 170 | 84, 86, 77 | 15, 16, 14 | 20, 19, 17 | 17, 17, 18 |
| distinct | 204, 192, 204 | 301, 269, 272 | 382, 322, 336 | 247, 289, 276 | 354, 346, 301 | 22, 25, 21 |
| top10 | 225, 219, 225 | 234, 230, 263 | 282, 262, 278 | 239, 269, 292 | 367, 365, 400 | 42, 49, 36 |
| median | 66, 62, 88 | 91, 81, 89 | 124, 135, 89 | 77, 86, 86 | 100, 103, 100 | 47, 60, 59 |
| word | 32, 33, 28 | 83, 81, 79 | 39, 39, 39 | 15, 18, 18 | 18, 18, 20 | 19, 17, 18 |
| semijoin | 208, 190, 209 | 294, 310, 257 | 332, 283, 381 | 279, 354, 353 | 400, 414, 468 | 51, 43, 47 |
| join | 219, 197, 207 | 104, 101, 96 | 224, 220, 244 | 195, 229, 236 | 329, 293, 292 | 245, 224, 244 |
| user | 62, 60, 64 | 13, 12, 16 | 33, 34, 34 | 11, 13, 13 | 15, 16, 15 | 16, 15, 12 |
| minute | 8.8, 4.4, 5.3 | 13, 10, 14 | 6.5, 4.6, 6.5 | 5.8, 9.0, 7.9 | 8.8, 11, 8.7 | 7.3, 8.2, 8.5 |
| join-plain |  |  |  | 224, 285, 269 | 391, 328, 349 | 250, 256, 313 |

First series, in which the peers had another 8 cores than Spinecut:

| Query | DuckDB | ClickHouse, sorted | ClickHouse, plain | 0.5.0 | Ours, source | Ours, settled |
|---|---|---|---|---|---|---|
| J1 | 9.7, 8.7, 7.5 | 16, 14, 14 | 19, 17, 17 | 62, 45, 55 | 29, 27, 21 | 33, 21, 30 |
| J2 | 379, 354, 338 | 306, 284, 289 | 682, 520, 464 | 569, 507, 466 | 496, 367, 392 | 28, 29, 33 |
| J3 | 95, 99, 78 | 65, 65, 65 | 86, 70, 68 | 72, 52, 51 | 50, 39, 38 | 43, 42, 44 |
| J4 | 112, 104, 94 | 51, 52, 47 | 123, 100, 103 | 117, 104, 113 | 116, 100, 86 | 46, 37, 42 |
| J5 | 114, 98, 100 | 44, 60, 52 | 114, 117, 107 | 114, 100, 103 | 119, 100, 83 | 49, 46, 49 |
| lookup | 104, 96, 99 | 156, 151, 146 | 80, 83, 74 | 17, 17, 16 | 17, 14, 14 | 16, 18, 14 |
| distinct | 228, 203, 193 | 318, 292, 272 | 364, 340, 340 | 315, 304, 318 | 423, 281, 264 | 21, 18, 19 |
| top10 | 248, 206, 223 | 256, 252, 234 | 318, 291, 256 | 326, 291, 338 | 409, 278, 310 | 38, 39, 33 |
| median | 80, 59, 60 | 108, 92, 83 | 142, 103, 128 | 91, 76, 88 | 105, 66, 100 | 44, 83, 49 |
| word | 31, 30, 28 | 83, 72, 82 | 44, 38, 39 | 18, 18, 14 | 19, 15, 14 | 15, 15, 16 |
| semijoin | 242, 192, 176 | 330, 278, 265 | 349, 342, 264 | 413, 378, 351 | 365, 296, 334 | 35, 42, 35 |
| join | 250, 183, 185 | 110, 111, 105 | 233, 248, 223 | 243, 226, 278 | 209, 191, 224 | 205, 232, 217 |
| user | 66, 55, 64 | 13, 12, 12 | 36, 35, 32 | 11, 11, 14 | 13, 11, 11 | 13, 12, 11 |
| minute | 6.5, 4.3, 4.9 | 13, 12, 9.2 | 5.5, 6.0, 5.8 | 9.3, 7.0, 7.6 | 9.4, 7.3, 6.4 | 6.3, 7.2, 7.0 |
| join-plain |  |  |  | 327, 303, 324 | 296, 260, 253 | 211, 76, 226 |

With indexes, `lookup` took 2.9, 2.1 and 1.4 ms in DuckDB, and `user` 4.8, 3.1 and 2.4. With Bloom filters ClickHouse took 15, 12 and 14 ms, and 15, 12 and 11.

| Loading, on 8 cores | s | MB |
|---|---|---|
| DuckDB, once | 48 | 1,514 |
| a copy of four columns with two indexes | 10 | 1,760 more |
| ClickHouse, sorted, once: the insert and the final merge | 30 + 66 | 1,760 |
| ClickHouse, plain, once | 26 + 53 | 2,914 |
| a copy of that with Bloom filters | 1.4 more | 1,551 |
| 0.5.0: first series; second | 26, 22, 20; 22, 19, 20 | 1,155 |
| ours: first series; second | 24, 19, 19; **33, 29, 32** | 1,161 |
| then the wait for the guessed projection | 50, 43, 42; 53, 47, 52 | 126 |
| then the rounds of settling, with their queries | 53, 41, 45; 68, 60, 64 | 615, 1,118, 741; 615 each time, in all |

Ours is one of three copies. The peers' sizes are their files', and ClickHouse's folders may still have held merged parts, as its smaller copy suggests.
In the second series our ingest ran beside three others, and 0.5.0's over a minute later, after the peers. So only the first series compares like with like, and it has the earlier commit.

## Ingest

First series, on warm nodes. CPU time is that of all nine nodes, from `/proc`.

```sh
spinecut generate --schema wiki --size 1GB --seed 8123 > wiki.xml
time spinecut ingest wiki wiki.xml --connections 4 --json
spinecut projections wiki --wait
```

| Document | s: 0.5.0 | 795f5b63 | CPU s: 0.5.0 | 795f5b63 | Then, until the guesses are done | Stored MB: 0.5.0; 795f5b63; guesses |
|---|---|---|---|---|---|---|
| `comments` | 11.3, 8.0, 7.1 | 10.8, 9.2, 8.8 | 78, 52, 48 | 74, 60, 59 | 78, 65, 58 | 356; 373; 31 |
| `wiki` | 7.6, 5.5, 5.3 | 7.8, 6.6, 6.3 | 50, 35, 35 | 51, 43, 40 | 21, 14, 28 | 412; 446; none |
| `map` | 7.8, 7.5, 4.6 | 6.3, 5.2, 4.7 | 36, 35, 27 | 42, 36, 30 | **126, 114, 117** | 161; 161; 113 |
| the events | 25.9, 21.8, 19.8 | 23.7, 18.8, 18.5 | 167, 139, 126 | 170, 135, 132 | **382, 334, 320** | 1,155; 1,161; 126 |

The events' one listed projection reported a build of 12 to 15 s, but the wait for it was 42 to 50 s with nearly all cores busy. We didn't find out what the rest was.

## Appends

First series: `spinecut bench append-stream --seconds 20`, with seeds 811 to 813. These are its second rounds.

| | Appends a second | Median wait, s | p99 | A query on that document; alone, median ms |
|---|---|---|---|---|
| 0.5.0 | stopped, stopped, 5.8 | 15.6 | 24.9 | 26 |
| 795f5b63 | 80, 86, 104 | 1.2, 1.2, 1.0 | 2.4, 1.4, 1.5 | 50, 37, 44; 17, 12, 12 |

Our limit of 130 s stopped 0.5.0 twice before it had ended that round. Its first rounds made 1.7, 1.9 and 2.2 a second. [With all 32 cores](group-commit.md#figures) an earlier build made 116 to 144.

## Backup and restore

`spinecut backup FOLDER` and `spinecut restore FOLDER`, on 8 cores and the cluster's own disk. A restore writes three copies.

| | MB | s | The nodes' CPU s |
|---|---|---|---|
| a backup of the three documents above, first series | 980 | 16.4, 13.3, 13.7 | 24, 19, 18 |
| a restore of the events, second series, just after `up --no-warmup` | 1,162 | 28, 26, 24 | 99, 93, 85 |

The first series restored to warm nodes too, but our script cut those figures off.

## Cold disks

First series: `spinecut bench cold --dir DIR --schemas SCHEMA --seed 8124 --runs 1` for eight schemas of 256 MB, with each release's own `bench`.
Bytes read ÷ the source, as the geometric mean of 61 forms with the searches, were 0.0115, 0.0116 and 0.0116 for 0.5.0, and 0.0116 each time for 795f5b63.
The four forms that read most, C5, T10, W3 and P6, read 45, 52, 80 and 117 MB in 0.5.0's second run, and 45, 53, 77 and 110 in ours.

## A deep document in a small heap

First series, on 795f5b63 alone, with four workers and seeds 821 to 823. Every run ended with all answers right.

```sh
spinecut bench shapes --all-queries --shapes balanced,chain --size 500MB --worker-heap 256MiB --runs 5
```

| | |
|---|---|
| worst chain ÷ balanced, of Q1 to Q4 | 0.97, 0.95, 0.81 |
| of the other classes, each time `ANCESTOR_VALUES` | **2.41, 2.87, 2.20** |
| the slowest median wait, ms | 2,299, 1,620, 1,364 |

## Not measured

A chain at 64 workers, a keyed query after appends, a new worker's time to full speed, and the CPU time of the builds that queries lead to. Text searches, updates and running totals were not measured again.
