# From a column to a group table

Figures are task CPU ms a GB, measured as in [what a tile costs](what-a-tile-costs.md) unless a row says otherwise.

## The problem

[Keys were words](keys-as-words.md) in the table, but each reached it alone: through four calls to its column, as bytes, and then back into a word.
Codes were unpacked for all values, spread to their rows, and gathered again by a mask. Groups were the dearest forms after folds, at 45 to 140.

Our own variations were worse than the benchmark's. Records by day took 470, because every timestamp was spelled for `substring` to cut it,
and the distinct values of a 64-bit id took 975.

**The roofline** for C4, which chooses 0.4 million of 2.9 million authors in a GB: 14 MB to read is 3.5 ms, the filter 3, and a key should cost
5 ns to spell and 5 to number. That is 11.

## The design

A column hands over many strings at once, to a `StringSink`. Each stored form does so in its own way:

| Stored as | Gives |
|---|---|
| a dictionary | the chosen rows' codes, one after another. A histogram of those says which entries to read, and is the count if that is all that is wanted |
| a grid | words. `PlaneSieve` first takes the chosen strings out of the planes, at one bit extraction for 64, so only those are spelled |
| integers of up to 63 bits | longs, which are spelled eight digits at a time |
| timestamps, under `substring` | a code for each year, month, day, hour or minute, so that one of each is spelled |
| labels, for `name()` | the bytes of the label's page, with no `String` |

A dictionary that outlives a tile was weighed again. [The count](strings-as-planes.md#options) still holds: with a long tail, three values in four of a
piece are distinct. It would help keys with a few thousand values, where reading and numbering entries is about a quarter of the time, and it would tie tiles together.

| Query | Before | After |
|---|---|---|
| C4, distinct authors | 50 | 35 |
| C7, a top ten of them | 62 | 41 |
| M5, by an attribute | 80 | 48 |
| G7, by a field with a large dictionary | 85 | 39 |
| L6, by a nested field | 139 | 73 |
| by `substring(created, 1, 10)`, in two processes | 469 | 87 |
| by a type and a year, the same | 474 | 115 |
| distinct 64-bit ids, the same | 976 | 342 |
| by `xs:date(xs:dateTime(created))`, now arithmetic on columns and not an object a row | 387 | 157 |
| by an integer attribute, with digits made as a word | 151 | 88 |
| by `name()`, among thousands of keys | 558 | 300 |

The first five include the other page's first three changes, and quicker scans. Nothing here changes what is stored.

## What failed

- **Numbering keys in one loop without a branch** gained only 5 to 14%, where we had reckoned on halving that step. Suspecting that loads waited for a store
  with a late address, we split it into three loops with no such store. That was 3% slower, and was dropped. A task's table is new memory, and the misses are the cost.
- Comparing and copying long keys by words gained 5 to 9%.

## What is left

C4 is three times its roofline. A third is numbering keys in a table that lives for one task, and finds most of them new.
A table that a thread keeps across tasks would stay in the cache, but a task could then no longer be repeated or hedged by itself.
