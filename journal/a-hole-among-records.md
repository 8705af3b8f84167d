# A hole among records

## The problem

No form may be over 1.2 times dearer than on the last release. On a cluster, [four of set 6 were](thirty-and-240-machines.md), by 1.21 to 1.52, but builds of projections may have run beside them.

## Timing them again

Both builds ran in one process, with a class loader each and a worker's compiler flags, on 100 MB of each document. They took turns query by query, and a figure is the median ratio of thread CPU time in tasks over 12 or more pairs.
The host was an Intel VM of 32 vCPUs at a load of 80 to 200, where a form's own time varies by half and such a ratio by about 5%.

| Form ÷ 0.5.0, on the source | On the cluster | In one process | After the fix |
|---|---|---|---|
| `inventors-by-country` | 1.52 | 1.09 | 0.96 |
| `days-pending-by-section` | 1.32 | 1.07 | 0.97 |
| `international-teams` | 1.26 | 1.15 | 0.85, with [stored codes](comparisons-within-records.md#distinct-values-of-a-record) |
| `top-assignees` | under 1.2 | 1.11 | 0.97 |
| `logging-delay` | 1.21 | 0.98 | 0.97 |

The first two cost 0.7 and 0.4 of the source's time on their projections. None of set 6's 30 forms was over 1.15.

**We first put the rest down to noise.** But a second run gave the same tenth, and only on `patents`. The two profiles had the same shape, except that a twentieth of the new one was in scans of a tile's shape, which a tile with paths never runs.

## The cause

[A cut leaves small trees beside a large one with their parent](the-dearest-scans.md), taking them for its members. A patent has about 256 rows, which is where a tree counts as large. So a chunk's list of records might begin with small, small, large.
The small ones then stayed before the hole that stood for the finished tiles. The list's last tile had to enclose that hole, and a tile with a hole has no paths.

| Rows in tiles without paths | 0.5.0 | Before | After |
|---|---|---|---|
| `patents` | 3 | 32,947 | 3 |
| `earthquakes` | 3 | 47,701 | 56 |
| `football-matches` | 8,755 | 30,104 | 8,755 |
| `charities` | not counted | 21,329 | 3,310 |

Those are 3 to 4% of the rows. A projection's groups are such a list too: one of six that we counted had 6% of its rows there, and now has none.

## The fix

A small tree with the label of the large one is a record, and goes into the cut. Documents of trees keep their tiles: the four of sets 6, 7, 10 and 11 have as many as before.

A list whose small records have another name than its first large one still gets the hole. We didn't build a rule by weight, which would ask that the large tree is most of the forest: it would also give up the members of a node with many children.
Only new chunks gain.

## The other sets

We then timed the 96 forms of sets 7, 10 and 11 on the source in the same way. One is over 1.1 times the release: `earthquakes/reports-that-mention`, at 1.20 and 1.22 in two runs, or 6 task ms a GB where it was 5.
Its word is rare, so [the word index](the-word-index.md) is searched and then the filter of grams, which alone was enough before. We left that.
