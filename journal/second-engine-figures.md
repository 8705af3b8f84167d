# The second engine beside the first: every run

[Performance](../docs/performance.md) gives the medians. There were two series, each on a fresh VM with 32 vCPUs of an AMD EPYC (family 25, AVX2), with
several benchmarks side by side under `taskset`. Every answer was checked.

| Series | Build | Seeds | The manual takes from it |
|---|---|---|---|
| 1 | 925df0a, before the last work on groups, scans and mixed fields | 48210 to 48213 | flat records, the chain against DuckDB, cold disks, the tiny query on new nodes |
| 2 | 125b3de | 73590 to 73593 | the matrix, ingest and size, `random` against DuckDB, the tiny query on settled nodes |

The second VM was slower: its vCPUs waited 327 s for their server, against 113 s, and the release's own tasks took 1.4 times as long.

The release has no realistic driver. It was built as `git checkout 0efdcc4 && git cherry-pick 38ff770 5d73f43`, which adds the generator and `bench matrix`, and leaves the engine alone.

## The matrix

Task ms a GB, on four cores a run, for the three seeds.

| Series | Engine | Weighted | Geometric mean | Held out, weighted | Geometric mean |
|---|---|---|---|---|---|
| 1 | release | 284, 283, 254 | 175, 168, 150 | 385, 324, 306 | 169, 164, 154 |
| 1 | new | 19.9, 28.6, 20.7 | 15.1, 17.4, 13.4 | 26.4, 32.1, 24.6 | 17.1, 20.3, 15.0 |
| 2 | release | 394, 361, 395 | 240, 211, 224 | 404, 402, 531 | 221, 215, 262 |
| 2 | new | 26.1, 37.0, 34.3 | 22.6, 26.5, 25.1 | 36.5, 39.5, 40.7 | 23.4, 25.5, 25.7 |

The gain by medians fell from 13.7 to 11.5 between the series, and its geometric mean from 11.1 to 8.9. The two builds were not run on one VM, so we can't say whether
the code or the host did that. W5 stands out, at eight times its earlier cost, and was not looked into. Medians by form:

| Form | 1: release | New | 2: release | New | Supersteps |
|---|---|---|---|---|---|
| T1 | 168 | 7.29 | 252 | 14.5 | 2 |
| T2 | 182 | 29.1 | 304 | 48.6 | 2 |
| T3 | 2711 | 47.4 | 4183 | 97.9 | 2 |
| T4 | 201 | 15.8 | 286 | 26.6 | 2 |
| T5 | 198 | 44.7 | 332 | 64.6 | 2 |
| T6 | 417 | 79.5 | 660 | 125 | 6 |
| T7 | 121 | 29.6 | 208 | 48 | 2 |
| T8 | 953 | 2.71 | 1559 | 5.77 | 2 |
| T9 | 229 | 53.4 | 266 | 82.8 | 2 |
| T10 | 543 | 74.1 | 574 | 84.1 | 2 |
| T11 | 89.4 | 8.59 | 124 | 16.9 | 2 |
| W1 | 113 | 9.96 | 157 | 19.6 | 2 |
| W2 | 161 | 22.9 | 220 | 44.1 | 2 |
| W3 | 561 | 33.3 | 792 | 57 | 2 |
| W4 | 184 | 3.9 | 247 | 6.49 | 2 |
| W5 | 87.4 | 1.97 | 106 | 16.4 | 2 |
| W6 | 136 | 25 | 181 | 46.6 | 2 |
| W7 | 67.2 | 7.03 | 116 | 17.5 | 2 |
| C1 | 42.9 | 3.56 | 69 | 7.39 | 2 |
| C2 | 108 | 5.3 | 191 | 12 | 2 |
| C3 | 489 | 9.78 | 642 | 19.2 | 2 |
| C4 | 138 | 40.2 | 186 | 65.4 | 2 |
| C5 | 519 | 37.3 | 570 | 46.7 | 2 |
| C6 | 820 | 1.75 | 1046 | 4.01 | 2 |
| C7 | 240 | 50.9 | 324 | 89.1 | 2 |
| C8 | 78.7 | 6.26 | 122 | 14.3 | 2 |
| M1 | 11.3 | 7.9 | 22.9 | 15.7 | 2 |
| M2 | 9.9 | 1.69 | 19.4 | 3.74 | 2 |
| M3 | 35.2 | 6.17 | 40.1 | 13.3 | 2 |
| M4 | 70.9 | 32.5 | 78.4 | 45.9 | 2 |
| M5 | 105 | 64.1 | 128 | 109 | 2 |
| M6 | 47.8 | 15.5 | 81.9 | 29.2 | 2 |
| G1 | 263 | 17.1 | 452 | 32.9 | 2 |
| G2 | 545 | 164 | 845 | 238 | 4 |
| G4 | 311 | 3.05 | 463 | 4.16 | 2 |
| G5 | 190 | 29.3 | 281 | 43.5 | 4 |
| G6 | 440 | 14.3 | 583 | 19.3 | 2 |
| G7 | 637 | 78.2 | 925 | 106 | 2 |
| G8 | 146 | 10.6 | 205 | 15.7 | 2 |
| P1 | 4.87 | 3.03 | 8.51 | 6.01 | 2 |
| P2 | 6.28 | 1.25 | 9.08 | 1.93 | 2 |
| P3 | 5.35 | 5.03 | 6.9 | 6.01 | 2 |
| P4 | 5.66 | 3.3 | 9.01 | 8 | 2 |
| P5 | 26.9 | 16 | 43.6 | 38.7 | 2 |
| P6 | 378 | 12 | 511 | 20.8 | 2 |
| P7 | 176 | 1.96 | 290 | 4.37 | 2 |
| E1 | 181 | 13.1 | 290 | 21 | 2 |
| E2 | 373 | 13.6 | 497 | 26.4 | 2 |
| E3 | 230 | 3.6 | 344 | 7.05 | 2 |
| E4 | 347 | 37.5 | 578 | 64 | 2 |
| E5 | 1088 | 31.3 | 1854 | 53.7 | 4 |
| E6 | 432 | 41 | 749 | 73.3 | 2 |
| E7 | 304 | 21.9 | 445 | 36.3 | 2 |
| E8 | 277 | 16.9 | 471 | 24.3 | 2 |
| L1 | 103 | 8 | 108 | 17 | 2 |
| L2 | 393 | 2.76 | 464 | 5.5 | 2 |
| L3 | 295 | 52.4 | 437 | 81 | 2 |
| L4 | 409 | 47.1 | 700 | 81.2 | 2 |
| L5 | 120 | 39 | 192 | 62.8 | 4 |
| L6 | 796 | 123 | 1059 | 212 | 2 |
| L7 | 207 | 13.7 | 319 | 16.5 | 2 |

## Ingest, MB/s a core

| Schema | 1: release | New | 2: release | New |
|---|---|---|---|---|
| `threads` | 77.7, 90.5, 59.0 | 150, 82.9, 127 | 32.0, 55.1, 72.1 | 101, 79.1, 76.5 |
| `wiki` | 99.3, 184, 147 | 153, 85.9, 141 | 75.5, 121, 117 | 113, 87.8, 79.0 |
| `comments` | 56.7, 73.7, 53.0 | 145, 79.0, 131 | 23.4, 42.9, 46.4 | 91.3, 78.3, 77.4 |
| `map` | 101, 137, 151 | 154, 88.8, 131 | 88.0, 106, 108 | 104, 87.1, 86.4 |
| `commits` | 39.9, 92.8, 109 | 94.5, 57.7, 94.0 | 54.7, 77.9, 74.3 | 69.3, 52.2, 60.5 |
| `posts` | 94.6, 155, 204 | 196, 73.6, 129 | 93.8, 140, 121 | 124, 73.7, 73.3 |
| `entities` | 72.0, 105, 134 | 97.0, 61.7, 103 | 59.4, 80.7, 80.8 | 79.4, 54.7, 56.7 |
| `clades` | 54.0, 86.5, 99.7 | 84.2, 44.7, 80.4 | 50.9, 62.3, 61.1 | 58.6, 44.6, 48.1 |
| `events` | 79.8, 61.1, 128 | 138, 64.1, 120 | 82.3, 74.8, 44.7 | 67.9, 75.3, 72.8 |
| `plans` | 135, 183, 231 | 202, 108, 197 | 155, 135, 129 | 86.7, 123, 119 |

Running side by side was a mistake for this figure. A run that came first on its cores met every other benchmark's ingest, and was the slower one in most cells. In series 1 one run
of each engine came first, and no ratio of medians is under 0.83. In series 2 two of the new engine's did and one of the release's, and four are under 0.8. It needs a quiet machine.

## The tiny query, median ms

| Nodes | Release | New |
|---|---|---|
| series 1: new, after 200 queries, sharing 8 cores with the client | 21.9, 20.9, 21.2 | 22.9, 20.4, 23.2 |
| series 2: after 2,000 queries | 20.1, 22.6, 20.0 | 16.1, 14.1, 16.7 |

In the first row the 8 cores were busy throughout, probably with compiling. [An earlier run](the-floor.md) on a quiet VM gave about half of the second row.

## What failed

- `random` at 300 million elements (series 1) and flat records (series 2) were stopped by our own time limits of 520 and 385 s, in DuckDB's part. Both print only at the end, so they gave nothing.
- Paging out the workers' mappings with `process_madvise`, and then dropping the files' cache, left 4.4 GB of about 6 resident. After the same steps the release took 486, 410, 271, 124, 274 and 310 ms for
  T2, W3, C2, M2, P1 and L5, and warm 120, 196, 57, 47, 31 and 73. So **a cold text search was slower on the new engine**, in this one run.
- Series 2 stopped the nodes to drop the cache, and gave no figure within its 330 s.
