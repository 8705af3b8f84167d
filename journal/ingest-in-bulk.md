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

A plain TLS socket for bulk data would avoid HTTP/2's frames and the hand-offs between threads. It needs a second port on every worker, and wasn't tried.

A paused worker used to stall an upload until gRPC's keep-alive gave up, about 20 s, and that can't be set much lower. The coordinator's heartbeats already
knew, so two timed-out pings now fail its transfers. With one of four workers stopped 2 s into the upload, it took 13.5 and 13.6 s, against 5 to 6 s undisturbed.
