# Making the JIT cheaper

## The problem

In a busy hour on nodes two minutes old, the compilers took as much CPU as the tasks: 53 s against 55, of 160. One-core workers
had each spent 57 to 80 s in C2 by the end of a benchmark. A worker's kernels are 10 to 50 times slower until their turn comes in that queue.

A flight recording of one worker showed 3,037 C2 compilations, and no one culprit: the query compiler, kernels, operators, the engine and gRPC had
8 to 11% each. A quarter of the time went to compiling methods again, and a seventh to on-stack replacement. The dear ones were
callers into which whole kernels had been inlined.

## First tries

Each JVM compiles for itself: 2,800 methods in a worker's first 100 s, a fifth of the time going to Netty.

- **An AOT cache with profiles.** With the Vector API's incubator module, JDK 25 makes one without the module graph. One
  worker did 30 rounds of its warm-up in 20 s with it, and 18 without, beside an ingest. It needs a training run of 25 s
  after each build. Not adopted.
- **No C2 for libraries,** by compiler directives. It saved each catalog node 5 CPU seconds at its start, but doubled the
  coordinators' network CPU under load (16 against 7 s). Rejected.
- **A longer and wider warm-up,** kept. With nine JVMs on eight cores, its limit of 20 s had ended it after 3 to 9 of 40 rounds.
  Even the full one leaves each worker about 10 s of C2 for its first real queries.

## Flags

`bench matrix --megabytes 48` on four shapes in both formats, each in a new JVM on one vCPU of a quiet 8-vCPU VM (AMD EPYC, family 26), one run each:

| | C2, CPU s | Whole run, s |
|---|---|---|
| no C2 for the query compiler and some libraries | 36 | 88 |
| and none for the Vector API's own methods, which kernels inline anyway | 33 | 80 |
| that, and kernels compiled five times sooner | 28 | 75 |
| and no on-stack replacement | 29 | 90 |
| the second row, and no inlining of tiles and columns into operators | 30 | 80 |
| the second row, and fewer loop optimizations | 25 | 72 |
| the second row, and `InlineSmallCode=800` | 23 | 76 |
| **and `FreqInlineSize=100`** | **14** | **58** |

We had refused lower limits before, since a helper that isn't inlined allocates every vector that it is passed. That did happen: text search in XML went
from 187 and 252 ms a GB to about 290. So those helpers live in classes named `*Vectors`, which a flag forces inline, and `CompilerDirectivesTest` finds any that don't. (At first nodes had a list of them in a directive as well, and the two drifted apart.) With that,
four JVMs of each kind side by side took 10 to 13 s of C2 against 34 to 38 with the defaults, and 48 to 59 s in all against 78 to 89. Once warm, the cells were
within the noise, but for text search, which is about a tenth slower.

## Priority

Coordinators ran both compilers at niceness 10. Once all nodes shared a session that really counted, and a restart on four busy cores took 65 s to
elect a leader: the voters replayed their logs in the interpreter. Only C2 is lowered now. A worker's is not, since a deoptimized kernel
would stay slow just when the cores are full.

## Memory

An idle worker of one thread was 277 to 288 MB resident after its warm-up, with 14 MB of its heap live. `IdleMemory` brings that to about 190. Of 198 MB in one worker, 32 were heap, 24 compiled
code, 15 the JDK's class archive, 45 the C library's heap and most of the rest class metadata and the JVM's own files. So 150 MB would take fewer classes, not a smaller heap.
