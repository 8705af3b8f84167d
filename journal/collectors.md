# Choosing the collector

**Problem.** `up` and the benchmarks ran the serial collector, and deployed nodes the JVM's default. Flags now come from `NodeFlags` alone.
Beside an ingest, every serial JVM had a full collection of 140 to 260 ms about every 95 s, and a query waits for all of its workers.

`bench busy-hour --workers 3 --cores 6 --size 1GB --rate 10 --seconds 90`, the four side by side on 8 cores each of a quiet AMD EPYC VM, twice. Pauses are of all eight JVMs, from their start.
Tasks still cost about 300 ms a GB then, so heavy queries set the p99.

| | p50 ms | p99 ms | Task ms a GB | Ingest MB/s | Pauses over 100 ms | Hedged tasks | A coordinator's resident MB |
|---|---|---|---|---|---|---|---|
| Serial | 81, 68 | 883, 623 | 344, 275 | 101, 140 | 59, 13 | 275, 439 | 800 |
| **G1, aiming at 10 ms** | 87, 71 | 1,107, 611 | 362, 296 | 96, 127 | 6, 2 | 180, 78 | 1,050 |
| ZGC | 103, 74 | 1,812, 680 | 415, 322 | 82, 118 | 0 | 277, 206 | 2,400 |
| Shenandoah, generational | 104, 82 | 3,235, 955 | 472, 362 | 77, 97 | 1, 0 | 358, 287 | 2,250 |

We had expected ZGC to win. Its barriers cost tasks a fifth, and that lengthens every heavy query. With its default goal of 200 ms, G1's *usual* pause was 20 to 40 ms, against the serial collector's 5 to 10.

With cheaper tasks (55 ms a GB), on 16 machines of 2 cores, `--size 8GB --rate 8 --seconds 60`, once each, serial first:

| | p50 ms | p99 | Worst | Hedged tasks |
|---|---|---|---|---|
| Serial, with a pause of 568 ms on one of the two workers that we looked at | 60 | 431 | 511 | 1,619 |
| G1 | 64 | 353 | 1,215 | 484 |

The p99s alone don't decide it: they are a few queries each. We chose G1 because long pauses become rare, and they will matter more as tasks get cheaper. It costs about 6% of task time and
of ingest. Past 100 workers on a host the serial collector stays, for its smaller footprint; that was reasoned and not measured.
