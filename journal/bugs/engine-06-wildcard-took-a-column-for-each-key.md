# clients7/05: a wildcard over many keys ran out of memory

**Found by** a model testing the clients.

**How it showed.** On 15,000 JSON lines of two integers each, under 365 keys (363 KB), `count(/json/_/*[. = max(../*)])` ended with
`QUERY_OUT_OF_MEMORY` on workers of 512 MB. The release fails too.

**Cause.** A wildcard evaluates its operators once for each of a tile's fields, of which there are up to 128. Each takes arrays from `Scratch`
that are kept until the next tile. Those arrays were too long in two ways:

1. They have a cell for every row of the tile, however few rows have the field.
2. They had the length of the largest tile that the thread had seen, even in an earlier query. So records that have all of 128 keys,
   which make short tiles, failed if they came after narrow records. This case turned up while measuring the first.

**Fix.** `TileFrame.chooseView` counts the fields on which the tile's targets will be evaluated, if the plan can reach fields that it doesn't name.
If those times the rows pass 2¹⁸, and twice the unfolded rows, it unfolds the tile. If only the arrays' excess length passes 2¹⁸ cells, it takes shorter arrays.
The view still depends on nothing but the tile and the task. No kernel and no stored byte changed.

Peak size of one thread's arrays in MB, before and after, from a counter put into `Scratch`:

| Query | 15,000 records, 2 of 365 keys | 60,000 records of 1 key, then 3,000 of 128 |
|---|---|---|
| `count(/json/_/*[. = max(../*)])` | 441, 21 | 216, 13 |
| `count(/json/_/*[. > avg(../*)])` | 932, 33 | 1,074, 40 |
| `sum(/json/_/max(*))` | 317, 4 | 88, 9 |
| `sum(/json/_/*/(. * . + 3 * . - 1))` | 236, 4 | 412, 13 |
| sum and maximum of the members, grouped by name | 180, 3 | 348, 10 |
| `count(distinct-values(/json/_/*))` | 106, 2 | 178, 5 |

**Cost.** A wildcard that needs only masks took little memory, and now pays for the unfolding too. On 100,000 records with 10 of 100 keys, on a busy machine,
`count(//*)` went from 1.6 to 15 ms, `count(/json/_/*[. > 50])` from 19 to 123 ms and `sum(/json/_/*)` from 42 to 139 ms. Those that took much memory
were between three times as slow and four times as fast there. Those tried that have no wildcard over fields took the same memory and about the same time.

An unfolded tile has one column for all keys, so numbers of very different sizes take more limbs. With exponents from −150 to 150, a top ten went from
55 to 181 MB, while the first query above went from 1,780 to 275 MB. Memory still grows with a query's operators times a tile's nodes.

**Not taken.** Deciding from `Relevance` alone: it says that the checks of a named field's string value are wanted on all fields, so `sum(//k1)` would unfold.
Giving arrays back after each field: columns are computed late, and the tile's own frame keeps some that a field asked for.

**Tests.** `ManyKeysTest` bounds the arrays in both cases, and all eight of its cases fail without the fix. `SparseKeysTest` holds both views against the evaluator.
