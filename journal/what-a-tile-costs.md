# What a tile costs

Figures are task CPU ms for each GB of source, on 256 MB of each schema, on a 32-vCPU AMD EPYC VM with AVX-512 at a load of 60 to 100.
Two builds ran in one process, with a class loader each, and took turns; a cell is the median of 10 or more runs. Compiling the query is left out.
Two processes side by side differed by a third on equal code, which hid every gain below.

## The problem

A filter on one field of flat records (C1) took 4.9, where its bytes account for under 1. A look-up that skips every tile but one (E3) took 5.0,
which is 5 µs for each skipped tile. DuckDB won on both.

## The roofline

We had reckoned with 0.1 ns a byte, which is the speed of a long copy. A section is a short one, from a page that nothing has touched lately.
Copies from random places of 600 MB of mapped chunks, each checked and followed by 0.3 µs of arithmetic:

| Bytes | Copy, ns | With a load from every 512 bytes of 12 sections first | With a load from every line first | As 64-byte vectors |
|---|---|---|---|---|
| 100 | 855 | 641 | 680 | 851 |
| 1,200 | 1,148 | 1,042 | 1,242 | 1,101 |
| 3,200 | 1,585 | 1,387 | 1,532 | 1,535 |
| 16,000 | 3,378 | 3,677 | 3,638 | 3,395 |

So **a read costs 0.55 µs and 0.16 ns a byte**, and touching ahead saves 0.2 µs at best, so it wasn't built. C1 reads a header, a column's entry and 12 KB
from each of 380 tiles: 4 µs a tile, or 1.5 ms a GB. A look-up by a Bloom filter reads three times, which is 1.7 µs a tile. The aim of 1 µs for a
skipped tile is therefore out of reach unless the bounds alone rule it out.

**A wrong guess.** The first profiles showed no copying at all, and we went after the interpreter. The profiler had been told to leave out native frames,
and had dropped the samples in the JVM's copy routines with them. Those are a quarter to two fifths of a cheap filter. Sampling every 250 µs also made everything 1.7 times as slow.

## What each change gained

| Change | Gain |
|---|---|
| `Guards`: ruling out and combining masks from arrays, with no call to an operator that has nothing to say and no copies for a mask that is asked once. Operators are found in an open table, and attributes by a prepared hash | 10 to 15% on every cheap form |
| The check for a repeated field goes by the synopsis, since a row has one field of a lane | C8 7.7 to 5.8, E7 24 to 18, with the above |
| A boundary's mask goes first in an "and". If it leaves only roots, the piece's rim says what their labels are, and no label is read | E1 15.6 to 12.5, with the first |
| `Prerequisites`: the tests that a sink can't do without are asked first | look-ups 0 to 18%; E3 1.8 to 1.5 |
| The check for an overlong string goes by the list's directory | not measured by itself; it was 6% of E5 |
| Twice the rows in a tile that has three nodes or more to a row | E1 13.7 to 9.5, E4 48 to 35, E5 18.7 to 9.6, M6 20 to 13 |
| The roots are stored once with an equal set, and a sole lane filters in place | E1 10.0 to 9.1 |

The first three rows were measured in two processes on quiet cores. The larger tiles store 1 to 4% less. Their ingest took 0.84, 1.10 and 1.04 of the
time on `entities`, `map` and `commits`, in ten turns, which is within the noise. No other change touches ingest, and all earlier chunks read as they did.

**Larger tiles cost a rare key.** More of them have it, and each is read whole: E8, a sum under one of thousands of keys, went from 20 to 22, and reads 35 MB a GB where it read 25 before this and the links.

We expected `Prerequisites` to halve a look-up. It spares calls, but none of the three reads.

## What wasn't built

| Design | Why not |
|---|---|
| An index for each chunk | A chunk has 3 to 8 tiles. Its filter would be one read for their 9 to 24, which saves about 1 ms a GB on a look-up whose wait is mostly the query's fixed cost. Sealing would have to hash every key again |
| A view of just the roots of flat records, so that masks are a tenth as long | Masks are about a quarter of E1, and each set would first have to be moved to the view's rows. It [was built later](only-the-roots.md) |
| Each label's parents' labels in the synopsis, so that `a/b` needs no scan | It adds a pass to ingest, which has no time to spare, and scans by links had just made that step cheap |
| Code for one form, such as a count over one lane | It could reach 2 ms a GB on C1, and would serve no query that differs |

## All together

`spinecut bench matrix --seconds 0.8` on the eight tuned schemas: commit 90b9b704 and this work, side by side on four quiet cores each, three times. The later build also has
[keys in bulk](keys-in-bulk.md), scans by links, bounds on sums and kept plans, so the gain is not this page's alone.

| | Before | After |
|---|---|---|
| Weighted by the mix | 28.4, 25.3, 27.1 | 16.3, 14.2, 13.6 |
| Geometric mean | 19.1, 18.6, 17.0 | 8.8, 9.7, 9.7 |

| Median of the three | C1 | C2 | C3 | C4 | C5 | C6 | E1 | E2 | E3 | E4 | E5 | E8 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Before | 6.6 | 8.7 | 12.1 | 50 | 30 | 2.2 | 16.0 | 21 | 5.5 | 46 | 38 | 22 |
| After | 2.7 | 4.2 | 9.7 | 28 | 17 | 1.1 | 7.2 | 12.1 | 1.2 | 37 | 8.1 | 28 |

Beside DuckDB on 1 GB and 8 cores (`bench/peers.sh --records 1GB --runs 9`), DuckDB's wait ÷ ours ran from 0.17 to 1.24, with a geometric mean of 0.43. That size says little about tasks: they
account for 5 ms at most of waits of 15 to 37 ms, and of 104 for C4, on nine processes that had just started.

## What is left

Under half of C1 is reading and comparing. The rest is some hundred calls and small objects a tile, of which none is 2% of the profile.
