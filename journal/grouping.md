# Groups and top rows without objects

**The problem.** In `bench matrix` a `group by` cost six to ten times a string equality on the same field, and the
slowest class sets the busy hour's p99. Each tile made a list, a string and a `BigDecimal` for each of its groups. With
skewed keys a tile of 2,700 items has about a thousand groups, so that is nearly an object a row.

Figures are CPU ms a GB of `threads`, on 2 vCPUs of a shared AMD EPYC VM (family 26). A repeat can differ by a third.
"Before" is commit 5a5f30b. "After" also has the faster scans of the same day.

| Query | XML before | XML after | JSON before | JSON after |
|---|---|---|---|---|
| the benchmark's `GROUP` | 616 | 144 | 1,258 | 253 |
| 8 keys | 93 | 69 | 454 | 182 |
| 4,096 skewed keys, four aggregates | 1,455 | 387 | 2,179 | 562 |
| a number | 480 | 189 | 536 | 238 |
| the text of a child element | 2,217 | 309 | 1,673 | 367 |
| two keys | 2,728 | 303 | 3,896 | 555 |
| over 100,000 keys | 1,862 | 220 | 2,586 | 359 |
| `distinct-values` | 339 | 119 | 372 | 141 |
| top ten by a number | 615 | 117 | 615 | 205 |
| top ten by a string | 1,122 | 323 | 1,086 | 352 |

## The table

Each key numbers its values in a byte table, the one that ingest uses for dictionaries, and only the first row with each
dictionary code is hashed. Two keys are one pair of numbers. Totals are longs at one scale for a whole chunk, and what
overflows is set aside for its group alone. That made room to raise the limit from 250,000 groups to a million.

One byte string for all of a row's keys would be simpler, but has to be built and hashed for every row, since two
dictionaries' codes don't repeat together. It wasn't built.

The limit on keys was in characters, and counting them for each new group was 6% of a profile. It is now in bytes, and
three times as large, so that whatever fitted still does.

## The wrong guess

We expected the table to be nearly all of the cost. With only that replaced, a key in a child element still took 1,040,
and JSON's `GROUP` 756. A child's text reached its parent as the child's *position*, and positions need every column's
presence, a label for each row, and then a binary search back to the row. Now:

- within a tile a first scan carries row numbers, and positions are worked out only if another scan asks;
- a summary, which needs one node's position, counts bits for that row alone. That was 22% of `GROUP` on a chain, where
  almost every tile has a field at its top.

JSON still misses our aim of 150. Its profile is flat: two passes, the filter, the scan that carries the key, and the check
that no item has two.

## Top rows

A task starts with an empty list, so it made an entry for every row of its first tile, and for every row of every tile if the
data was already sorted the other way. Now the first key's column is cut by the worst entry kept, then by quickselect,
and only the survivors become entries. The pass that fetches their values skips tiles by their range of positions.
