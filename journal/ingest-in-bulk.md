# Ingest in bulk

Figures are from 6 vCPUs of a shared AMD EPYC VM (family 26), at a load average of 45 to 55. One build's speed swung twofold from minute to
minute, and its peer's with it, so only a **ratio** to Aalto or Jackson parsing the same bytes means much, and that only to about ±0.15.

## The problem

A whole ingest ran at 0.2 to 0.7 of its peer. Profiles, in nanoseconds for each byte of source:

| | In all | Tokenizing, with its tiles and runs | Sealing | Encoding tiles, in either | Allocated, bytes a byte |
|---|---|---|---|---|---|
| random, JSON | 11.7 | 10.7 | 0.3 | 3.9 | 2.2 |
| chain, JSON | 15.6 | 8.3 | 5.9 | 2.9 | 4.2 |
| versions, JSON | 7.8, of which LZ4 3.0 | 4.5 | 3.0 | 2.2 | 6.5 |

An [earlier round](ingest-speed.md) had concluded that nothing stood out. Three things did, once the profile was read by stage and not by method:
values were copied and parsed several times, runs were rebuilt level by level, and every slice allocated and grew all of its buffers again.

## What changed

| Change | Instead of |
|---|---|
| A value of up to seven bytes is one word (`Cells`), and an integer is parsed once | copying it to a text array, through a run as digits, and parsing it in the encoder |
| Planes are written by narrowing to bytes and testing a bit of 64 at once | a scalar 64 × 64 transposition |
| A block is the row arrays as they stand, and sealing closes as many levels at once as cause no cut | one call for each level, on both sides |
| The tiler works out a weight and a level within which nothing can happen | testing for a cut, a spill and a pruning at each token |
| A run's text is stored as it is | compressing it for the draft, and again for the tile |
| One set of buffers, 6 to 12 MB, passes from slice to slice | new ones |
| Each tokenizer has one loop for ordinary tokens, and a name that is known needs no checking | a chain of calls for each token |

| Ratio, best of six rounds | Before | Without the loops | With them |
|---|---|---|---|
| random, XML and JSON | 0.62, 0.59 | 1.01, 0.72 | 1.39, 1.06 |
| chain | 0.39, 0.32 | 0.84, 0.85 | 0.87, 0.70 |
| caterpillar | 0.44, 0.31 | 1.13, 0.71 | 1.05, 0.63 |
| `records` | 0.49, 0.33 | 0.52, 0.51 | 0.53, 0.56 |

The first column is the benchmark's median. The middle one ran while the host was at its busiest, which slows the peers more than it does
Spinecut: the loops raised the deep shapes from 98–178 MB/s to 136–255. Allocation fell to 0.7–1.0 bytes a byte on dense documents and 1.5–2.3 on
text, most of it the drafts and chunks that the benchmark keeps on its heap. Stored sizes moved by 0.2 points at most.

Uncompressed text in runs is a trade: the drafts of a deep text document grow, and a cluster moves them three times. We estimated that to be
about even there, and didn't measure it. It is simpler, and it halves LZ4's work.

Two runs of `spinecut bench ingest --size 64MB` on commit 08998c1, at a load average of 60 to 90:

| Shape | XML, MB/s | Ratio | Stored | JSON, MB/s | Ratio | Stored |
|---|---|---|---|---|---|---|
| balanced | 338, 215 | 1.26, 1.31 | 15.3% | 234, 223 | 0.89, 0.89 | 21.3% |
| random | 307, 293 | 1.29, 1.27 | 14.5% | 223, 144 | 0.89, 0.93 | 20.6% |
| chain | 253, 175 | 1.15, 0.89 | 13.1% | 146, 163 | 0.84, 0.63 | 19.6% |
| caterpillar | 305, 292 | 1.17, 1.17 | 15.0% | 176, 172 | 0.64, 0.65 | 21.0% |
| left-comb | 294, 277 | 0.95, 0.90 | 14.5% | 168, 169 | 0.58, 0.64 | 20.6% |
| right-comb | 261, 296 | 1.07, 1.12 | 14.5% | 161, 173 | 0.80, 0.64 | 20.6% |
| records | 188, 253 | 0.72, 0.56 | 38.0% | 174, 251 | 0.33, 0.46 | 47.5% |
| versions | 180, 128 | 0.67, 0.42 | 33.4% | 152, 191 | 0.31, 0.32 | 41.2% |
| threads | 188, 290 | 0.88, 0.50 | 36.4% | 159, 265 | 0.38, 0.42 | 42.2% |

Real documents from the corpus, each repeated to 40 MB, gave 0.39 to 0.83 in XML, and 0.26 and 0.79 in JSON.

Jazzer then ran for 21 minutes on each target, on commit a79501b: 7.4 million inputs of XML, 5.1 million of JSON and JSON Lines, and
743,000 queries. It found nothing.

## Wrong guesses

**The loops would take about 100 instructions a row.** We wrote the cursor as an object that escape analysis would turn into registers. One rare
method wasn't inlined, so it escaped, and any branch that a document seldom takes can do the same. The machine code had about 450 instructions for
each `<a w="-242"/>`, many of them reloading an array and checking its bounds. The cursor is now one plain object with no counters of its own, and
cheaper scans for names were worth more than the failed trick.

**LZ4's acceleration would trade size for speed.** On `threads` it stored 36%, 39% and 47% at 1, 4 and 12, and the ratio (0.44, 0.41, 0.56 as the
host's load changed) didn't show a gain worth that. It stays at 1.

## What still misses

Deep JSON has seven bytes to a row, and each row is tokenized, packed, unpacked and encoded. The loop is 36% of its time, and nothing else is over 6%. Splitting the
loop into stages that keep their state in locals might save a fifth; it wasn't built.

On text, LZ4 is 26 to 47% of the time. With no compression at all, `threads` would still be under its peer, by arithmetic, and would take twice the
space. The peers only find a string's end, where an ingest also copies it and tries it for a dictionary and for a number.

## A last look

After [the alphabet codec](storing-prose.md), async-profiler gave these shares on commit 002dd94. Outside the loop, one function passed 7%: LZ4 on the blocks of `versions`, at 14%.

| | Tokenizer's loop | Encoding tiles | Writing and reading blocks | Splitting |
|---|---|---|---|---|
| random, JSON | 61% | 28% | 2% | 4% |
| caterpillar, JSON | 45% | 26% | 18% | 4% |
| chain, XML | 51% | 12% | 18% | 6% |
| `records`, XML | 37% | 40% | 2% | 9% |
| `versions`, JSON | 27% | 26% | 31% | 6% |

| Guess | Test | Ratio before, after |
|---|---|---|
| The row buffers fall out of the cache | tiles of 4,096 rows | caterpillar JSON 0.62, 0.62; `threads` JSON 0.68, 0.46 |
| The loop waits for each key's end and label | guess each key from the one before, and compare two words | two runs each: caterpillar 0.61–0.65, 0.60–0.67; `records` 0.58–0.60, 0.51–0.52 |
| Two scalar passes matter | a tile's depth and a block's running sums in vectors | chain XML 0.89–0.91, 0.93–0.99; caterpillar JSON 0.61–0.62, 0.64 |

None was kept, though the depth is now found in a pass that runs anyway. The cost seems to be the number of instructions, spread evenly. Deep JSON
would need a third of them gone, and `versions` in JSON nearly two thirds.

## Through a cluster

A 1 GB caterpillar, with five catalog nodes and four workers on those 6 vCPUs. After the changes above, tokenizing and sealing were 5 of 33 CPU s a GB. The JIT was
7 in a fourth upload and 47 in the first. The rest had no single cause: no function of the transport took over 1.

| Change | Why |
|---|---|
| Slices, pages, blocks and runs come from one pool, held strongly for ten seconds | in a busy hour workers had 27 full collections of 100 to 175 ms, from arrays that lived just long enough to be promoted |
| Bulk messages are copied straight from the network's buffers | protobuf copied each twice, into new arrays |
| 256 KiB for each system call; no leak detector | 64 KiB was the default, and the detector's stack traces cost 0.3 s a GB |
| A shallow chunk is sealed by all three holders of its draft | sealing it is a local copy, where copying it crosses TLS twice |
| A worker frees a slice before it syncs the draft | a 256 MB heap admits only three slices of 16 MiB |

Six uploads in a row, on nodes started with `--no-warmup`, counting the client and every node:

| Commit | CPU s a GB | Of which tokenizing and sealing | MB/s |
|---|---|---|---|
| 5a5f30b, before | 94, 48, 39, 34, 39, 38 | 9.4 to 14 | 60, 112, 140, 157, 141, 142 |
| 08998c1 | 74, 48, 34, 32, 31, 27 | 5.3 to 9.3 | 76, 116, 156, 166, 168, 193 |

We had expected the transport's changes to take a third off its cost. Workers' network and virtual threads went from about 9 s a GB to about 7.5, which
these runs can hardly tell from noise, and the JIT still took 7 s in the sixth upload. **1 GB/s on 32 cores was not measured.** Drafts and chunks, three copies of each,
come to about as many synced bytes as this source has, and the host's one disk took 339 and 1,300 MB/s in two runs of `dd conv=fsync`. On one host it may be the limit.

Time is linear. A chain piped from `generate` into `eval` with a 256 MB heap took 7.2 s at 2 GB and 53 s at 20 GB. Piped into a cluster with 256 MiB workers, it
took 16 s at 2 GB and 30 s at 6 GB, and the workers' resident peak was 444 to 479 MB after either.

A plain TLS socket for bulk data would avoid HTTP/2's frames and the hand-offs between threads. It needs a second port on every worker, and wasn't tried.

A paused worker used to stall an upload until gRPC's keep-alive gave up, about 20 s, and that can't be set much lower. The coordinator's heartbeats already
knew, so two timed-out pings now fail its transfers. With one of four workers stopped 2 s into the upload, it took 13.5 and 13.6 s, against 5 to 6 s undisturbed.
