# Tiles

## The problem

A piece can have millions of rows and any depth. Kernels want whole arrays that fit a core's cache. If a piece is cut
again into forests with at most one hole, the same summarize, compose and apply serve both levels. But the engine pays a
fixed cost for each tile and operator, so tiles should be full.

## How to cut

Tiles of records are sized and cut a little differently: see [fields as columns](fields-as-columns.md#tiles-of-records).

The first plan was to reuse the spine planner: cut the piece's tokens into equal ranges and pair them. It was dropped on
paper, not by measurement. It needs the piece's tokens stored before the first tile can be written, so a second pass, and
each range gives up to three tiles. Even a flat list of records gets a tiny tile for the record that each cut splits.

`Tiler` cuts greedily as nodes close. When a node and its waiting siblings weigh more than a tile, or hold two holes, they
are encoded and replaced by one hole row. The common case is two comparisons a close, and a tile is always the end of the
buffer, so nothing is moved. The same class seals pairs: it starts inside the open run and replays the closes.

Two rules matter. Tiles that follow a hole among their siblings *join* that hole and don't enclose it, or a list of records
would become a chain of tiles with holes. And a tile may reach one and a half times its aim, so that a forest is rarely split
into a full tile and a crumb.

| 128 MiB of XML in 8 MiB slices | tiles | rows a tile |
|---|---|---|
| chain | 380 | 22,954 |
| caterpillar | 442 | 22,684 |
| left comb | 423 | 22,840 |
| random | 412 | 23,488 |
| balanced, fan-out 4 | 622 | 16,419 |
| threads | 209 | 11,390 |

Balanced trees still have tiny tiles: a node whose children are all tiles is a tile of one row, since each branching of the
skeleton needs one. A binary tree will have more. Weight counts values, names and text as well as rows, which is why tiles
of text are shorter.

## How large

`./spinecut bench chunks --megabytes 128 --tile-rows N`, on the caterpillar, in billions of rows a second on a busy 32-core
AMD EPYC VM. The same figure varied by up to a factor of two between runs.

| aim | rows a tile | bits a row | select | between | unscaled |
|---|---|---|---|---|---|
| 2,048 | 1,473 | 17.7 | 1.7 | 1.3 | 1.2 |
| 8,192 | 5,840 | 16.4 | 15.1 | 4.5 | 1.9 |
| 32,768 | 22,684 | 16.1 | 36.4 | 8.3 | 2.5 |

Opening a tile takes about 50 ns, but each section read has a fixed cost too, so larger was better throughout. At 32,768
a column of longs is about 180 KB and several fit in a 1 MiB L2 cache. Whole queries weren't timed against tile size.
