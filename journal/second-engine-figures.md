# The second engine beside the first: every run

[Performance](../docs/reference/performance.md) gives the medians. There were three series, on fresh VMs with 32 vCPUs of an AMD EPYC (family 25, AVX2). The first two ran
several benchmarks side by side under `taskset`, and [the third](#series-3-one-benchmark-at-a-time) ran one at a time. Every answer was checked.

| Series | Build | Seeds | The manual takes from it |
|---|---|---|---|
| 1 | 925df0a, before the last work on groups, scans and mixed fields | 48210 to 48213 | cold disks |
| 2 | 125b3de | 73590 to 73593 | nothing now |
| 3 | 07a16e1c, and d98c1372 for the trees | 91640 to 91645 | the matrix, ingest and size, and everything against DuckDB |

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

## Series 3: one benchmark at a time

One VM ran flat records (seed 91640) and then the matrix (91641 to 91643, the release first in each pair). Another ran `random` (91644) and then `chain` (91645). Their vCPUs waited 4 s in all for their server.
No answer was wrong. The release's weighted task time is about what it was in series 1, so series 2 was probably slowed by its host and its neighbours.

### Against DuckDB

The manual has the only run of each. Each began about 115 s after `up` was called, with no worker still warming, where the earlier series began at once. So the gain over those is from the code, the warm nodes and the quiet VM together, and we can't divide it.
While the first cluster warmed up, the other 24 cores built the release and filled the matrix's cache; that had ended before the run began.

| Earlier, Spinecut and DuckDB in ms | |
|---|---|
| flat records, series 1 | C1 26, 15; C2 32, 101; C3 41, 31; C4 220, 130; C5 84, 205; C6 23, 9.9; E1 39, 14; E2 58, 95; E3 24, 5.3; E4 84, 270; E5 75, 13 |
| `chain`, series 1 | Q1 101, 1,584; Q2 79, 904; Q3 211, 20,638; Q4 101, 1,765 |
| `random` at 100 million, series 2 | Q1 81, 430; Q2 90, 412; Q3 152, 6,950; Q4 78, 476 |

DuckDB's best formulations for Q1 to Q4 were join, paged ranges, level by level and paged gaps on `random`, and semi-join, paged ranges, blocked tour and paged gaps on `chain`.
Flat records take about 4 minutes, and a tree 7 to 8. A second run of flat records was planned and left out for lack of time, so the four ratios from 1.0 to 1.2 could fall either way.

### The matrix, by seed

| Engine | Weighted | Geometric mean | Held out, weighted | Geometric mean |
|---|---|---|---|---|
| release | 248, 264, 262 | 145, 155, 152 | 279, 324, 305 | 144, 167, 156 |
| new | 12.7, 13.0, 14.6 | 7.95, 8.47, 7.93 | 20.6, 18.2, 18.4 | 11.9, 10.3, 10.1 |

The runs that filled the cache had `--seconds 0`, which times one query after one warm-up, and ran side by side. They gave 53.6, 43.9 and 39.3 weighted. W5's cost in series 2 did not come back.

| Form | Release | New | Most supersteps: release | New |
|---|---|---|---|---|
| T1 | 165, 172, 166 | 3.65, 4.52, 4.50 | 2 | 2 |
| T2 | 179, 183, 179 | 18.0, 18.9, 30.3 | 4 | 2 |
| T3 | 2320, 2271, 2296 | 29.6, 29.8, 48.5 | 4 | 2 |
| T4 | 180, 186, 177 | 14.0, 11.0, 19.2 | 4 | 2 |
| T5 | 194, 198, 189 | 27.9, 27.2, 36.9 | 6 | 2 |
| T6 | 407, 463, 418 | 42.0, 49.4, 51.3 | 8 | 6 |
| T7 | 121, 123, 120 | 33.3, 31.5, 42.1 | 2 | 2 |
| T8 | 860, 967, 1005 | 1.18, 1.19, 1.29 | 2 | 2 |
| T9 | 236, 231, 221 | 32.3, 32.5, 40.9 | 6 | 2 |
| T10 | 485, 556, 538 | 27.3, 26.0, 28.4 | 10 | 2 |
| T11 | 96.2, 95.7, 86.7 | 9.70, 10.5, 9.71 | 2 | 2 |
| W1 | 119, 118, 118 | 7.12, 5.64, 5.31 | 4 | 2 |
| W2 | 173, 168, 166 | 18.6, 17.3, 18.5 | 6 | 2 |
| W3 | 557, 641, 706 | 26.9, 27.1, 26.2 | 8 | 2 |
| W4 | 181, 185, 182 | 1.22, 1.65, 1.43 | 4 | 2 |
| W5 | 96.6, 91.8, 86.9 | 1.05, 1.04, 0.70 | 2 | 2 |
| W6 | 135, 133, 134 | 16.0, 13.1, 13.8 | 4 | 2 |
| W7 | 66.4, 71.2, 71.1 | 4.16, 4.58, 4.47 | 2 | 2 |
| C1 | 41.5, 44.9, 44.0 | 2.27, 2.22, 2.23 | 2 | 2 |
| C2 | 111, 113, 115 | 2.82, 3.97, 2.89 | 2 | 2 |
| C3 | 426, 501, 480 | 6.75, 13.8, 6.66 | 2 | 2 |
| C4 | 131, 143, 141 | 24.3, 37.4, 23.3 | 6 | 2 |
| C5 | 395, 498, 491 | 13.6, 28.0, 13.4 | 10 | 2 |
| C6 | 706, 826, 815 | 0.82, 1.53, 0.79 | 2 | 2 |
| C7 | 312, 251, 235 | 28.0, 28.4, 27.4 | 4 | 2 |
| C8 | 73.3, 80.4, 76.2 | 3.33, 3.43, 3.19 | 4 | 2 |
| M1 | 10.4, 12.2, 11.1 | 5.85, 5.97, 5.35 | 2 | 2 |
| M2 | 8.49, 10.6, 10.1 | 0.68, 0.72, 0.65 | 2 | 2 |
| M3 | 32.1, 36.1, 34.8 | 3.44, 3.57, 3.52 | 2 | 2 |
| M4 | 66.3, 73.2, 86.5 | 15.0, 14.3, 21.1 | 4 | 2 |
| M5 | 99.6, 105, 107 | 31.8, 29.7, 40.2 | 6 | 2 |
| M6 | 46.7, 46.1, 47.9 | 7.84, 7.85, 6.98 | 2 | 2 |
| G1 | 246, 275, 288 | 8.50, 7.68, 7.29 | 2 | 2 |
| G2 | 505, 545, 673 | 64.8, 65.4, 59.6 | 10 | 2 |
| G4 | 292, 309, 369 | 1.26, 1.24, 1.23 | 2 | 2 |
| G5 | 181, 193, 175 | 24.3, 25.0, 22.8 | 6 | 4 |
| G6 | 413, 461, 434 | 9.69, 10.0, 9.10 | 2 | 2 |
| G7 | 538, 632, 612 | 30.2, 30.6, 29.3 | 4 | 2 |
| G8 | 136, 149, 136 | 6.71, 6.62, 6.09 | 4 | 2 |
| P1 | 3.99, 5.72, 4.26 | 1.93, 2.01, 1.92 | 2 | 2 |
| P2 | 4.21, 4.85, 4.69 | 0.46, 0.47, 0.47 | 2 | 2 |
| P3 | 3.66, 3.80, 3.94 | 1.77, 1.83, 1.77 | 2 | 2 |
| P4 | 4.48, 4.78, 5.09 | 4.26, 2.55, 2.41 | 2 | 2 |
| P5 | 22.8, 24.7, 23.6 | 12.0, 19.4, 10.5 | 2 | 2 |
| P6 | 362, 361, 349 | 10.5, 15.7, 11.8 | 2 | 2 |
| P7 | 156, 165, 161 | 0.99, 0.98, 0.96 | 2 | 2 |
| E1 | 189, 182, 184 | 5.49, 5.66, 5.10 | 2 | 2 |
| E2 | 346, 337, 352 | 8.00, 6.31, 5.75 | 4 | 2 |
| E3 | 228, 239, 255 | 0.95, 1.14, 0.91 | 2 | 2 |
| E4 | 345, 349, 341 | 31.7, 45.8, 29.7 | 4 | 2 |
| E5 | 980, 1146, 1211 | 6.63, 9.96, 8.29 | 18 | 4 |
| E6 | 424, 434, 412 | 16.7, 15.7, 14.8 | 4 | 2 |
| E7 | 287, 296, 293 | 8.48, 8.57, 7.33 | 4 | 2 |
| E8 | 250, 264, 251 | 23.2, 22.4, 20.2 | 6 | 2 |
| L1 | 64.2, 66.9, 64.1 | 7.03, 6.71, 5.50 | 2 | 2 |
| L2 | 273, 284, 270 | 1.10, 1.14, 1.07 | 2 | 2 |
| L3 | 274, 287, 271 | 17.2, 18.9, 16.9 | 4 | 2 |
| L4 | 409, 399, 390 | 26.9, 22.8, 23.2 | 4 | 2 |
| L5 | 107, 115, 107 | 36.7, 36.7, 41.3 | 4 | 4 |
| L6 | 647, 677, 639 | 57.6, 56.7, 55.6 | 6 | 2 |
| L7 | 191, 201, 194 | 7.61, 7.77, 6.58 | 4 | 2 |

### Ingest and size, by seed

| Schema | MB/s a core: release | New | Stored %: release | New |
|---|---|---|---|---|
| `threads` | 146, 121, 122 | 156, 153, 145 | 43.5, 43.7, 43.6 | 36.8, 37.0, 36.8 |
| `wiki` | 231, 216, 206 | 182, 178, 150 | 44.0, 44.0, 43.9 | 42.0, 42.0, 41.9 |
| `comments` | 105, 90.1, 96.4 | 157, 151, 151 | 41.3, 41.3, 41.2 | 35.7, 35.8, 35.6 |
| `map` | 195, 184, 189 | 152, 150, 119 | 19.8, 19.7, 19.8 | 15.3, 15.3, 15.3 |
| `commits` | 136, 126, 106 | 106, 104, 105 | 37.3, 37.4, 37.4 | 26.0, 26.1, 26.1 |
| `posts` | 276, 293, 256 | 241, 216, 211 | 48.3, 48.3, 48.4 | 53.7, 53.7, 53.8 |
| `entities` | 113, 152, 149 | 138, 132, 125 | 40.1, 40.0, 40.1 | 25.5, 25.5, 25.5 |
| `clades` | 90.0, 112, 103 | 110, 98.2, 100 | 25.4, 25.4, 25.4 | 16.9, 16.9, 16.9 |
| `events` | 132, 132, 140 | 135, 126, 124 | 37.1, 37.1, 37.2 | 25.3, 25.3, 25.5 |
| `plans` | 252, 244, 248 | 201, 177, 204 | 15.1, 14.8, 14.8 | 10.9, 10.7, 10.6 |
