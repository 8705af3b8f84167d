# The generator hashes ids instead of drawing from a stream

## The problem

Benchmarks pipe 20 to 100 GB into ingest, so the generator must outrun it (1 GB/s or more), keep its
memory flat at 10⁹ levels, and start at any byte for uploads that resume. The early probe's generator
drew from one running random stream and kept a 24-byte frame for each open element: by arithmetic, 24 GB
at 10⁹ levels, and only one thread can run it.

## The choice

Every field of an item is a hash (SplitMix64's finalizer) of the seed, the item's id and the field's
number. An end tag, or a JSON field that follows a billion nested levels, is recomputed from the id.
Each shape then only has to say which ids open and close in block *k*:

| Shape | How a block finds its ids |
|---|---|
| spines | a level's id is `top + level × stride`, on the way down and on the way up |
| balanced | heap numbering; a block is a range of leaves, and ancestors follow by division |
| random walks | a block starts and ends at the root, so its stack is its own |

Blocks are written by several threads and handed out in order.

The random shape pays for this: it returns to the root every 32,768 items (4,096 for threads), so a
depth limit far above the default 64 isn't reached. Deep documents come from the spines.

## Figures

On a busy 32-core AMD EPYC VM, one run each, 2 GB to a null stream, 128 MB of heap:

| Shape | XML, 1 thread | XML, 4 threads | JSON, 1 thread | JSON, 4 threads |
|---|---|---|---|---|
| balanced | 636 MB/s | 2,531 | 1,152 | 4,558 |
| random | 594 | 2,084 | 748 | 3,291 |
| chain | 633 | 2,056 | 830 | 2,981 |
| caterpillar | 1,017 | 3,586 | 1,414 | 5,393 |
| records | 1,143 | 3,502 | 731 | 2,642 |
| versions | 1,128 | 3,384 | 672 | 2,943 |
| threads | 797 | 3,452 | 1,226 | 4,025 |

A 100 GB chain, about 6.5 × 10⁹ levels deep, went through a pipe on the same 128 MB heap, but at only
607 MB/s. I had assumed that a pipe would cost little. Writing 64 KB at a time, and not a whole block,
gave 483 and 646 MB/s against 385 and 464 in alternate runs at a load average near 70, so it stayed.
Zeros from `head` crossed the same pipe at 1.7 to 2.2 GB/s. The pipe hasn't been measured on an idle host.

## Offsets: an option not taken

An offset is reached by generating and dropping the bytes before it, at the speeds above: about half a
minute for 100 GB on four threads. Jumping there at once needs blocks of a known length. Padding each
block to a fixed length needs a bound for every shape, and drawing weights as a permutation, so that
their digits always add up the same, makes every block sum to zero and takes the interest out of Q3.
Neither was built.
