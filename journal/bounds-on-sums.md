# Bounds on sums

Times are task ms a GB, from the same busy host as in [scans on links](scans-on-links.md).

## The problem

Q3, the heaviest path from the root, cost 175 to 320 on the plain shapes. Half of that was unpacking numbers and a stack loop that we
[failed to speed up](scans-on-links.md#what-failed). Yet one tile in a piece has the answer. The floor for the others is their header.

## The design

Ingest stores six numbers for a column whose numbers nest: the range of its sums over ancestors, the same over descendants, its sum above the hole, and its total.
None depends on a query.

Columns were already computed only on first use. Each now also knows its *reach*, which passes through sums, differences, constant factors and choices.
So no operator knows of the bounds but those that ask: a comparison with a constant or another column, and a maximum or minimum.

| Choice | Instead of | Why |
|---|---|---|
| exact ranges of the whole column, used when a query's rows include all that have a number, or all numbers have one sign | sums of the positive parts, which hold for any rows | on Q3 those come to about 26,000 on a tile whose best path is 18,000, and would skip nothing |
| one range for a sum with and without the row's own number | adding the column's range | `ancestor-or-self` would be loose by the largest number, which is more than tiles of a balanced tree differ by |
| only the first limb | all limbs | the later ones add less than a hundredth of one number |
| each tile first gives a limit, and the most promising are visited again | visiting in order, and skipping what can't beat the best so far | in one pass a tile's offset is unknown until its piece is solved. In order, about 4 of 24 tiles would be read, and all of them where sums only rise |

These were chosen on paper. A maximum whose boundaries are known from an earlier pass does go in order, as does one of a plain column, by its range.

Several sums over ancestors may now shift one maximum, each by its own multiple. G2 is a difference of two, and lost its first pass.

## What it gained

Before and after. The links came in between, but Q3 and Q5 hardly use them.

| | balanced | random | chain | caterpillar |
|---|---|---|---|---|
| Q3 | 319 → 63 | 216 → 32 | 175 → 51 | 185 → 40 |
| Q5 | 570 → 472 | 455 → 496 | 216 → 68 | 334 → 83 |

L3 went from 62 to 23, T3 from 67 to 42, and T2 from 32 to 25. Those three include the links' gain.

- **A piece reads at least one tile**, since tasks know nothing of each other's best. A chunk of plain XML has 24 tiles in up to three pieces, and one of `threads` only a few tiles.
  That, and 5 to 10 µs for each limit, is why Q3 gains 5 to 7 times and not more. A first pass for limits alone would end that, for one more round trip. It wasn't built.
- **Q5 gains only where it is deep.** There the boundaries are far larger than a tile's range, and the first pass reads only headers.
- A threshold on sums over descendants isn't settled on a spine whose tile also has rows beside it, as in L5 and G5. That would take a range for each of the two.

## What it costs

52 bytes a column in a tile's header. Two stack loops at ingest are 5 to 6% of its profile on the plain shapes, 3% on `commits` and `clades`, and 1% or less on the others.
At first they ran on every numeric column, and took 5.6% on `map`, whose numbers all lie at one depth. A row from each word is now tried first.
