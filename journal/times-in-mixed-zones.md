# Times in mixed zones

Piece 2 of [chunk 4](chunk-format-4.md).

## The problem, and how we knew

A tile's times were numbers only if all had one zone and one count of decimals. Mail, commits and events from many clients don't. So they were text, each query parsed every value again, and no range could skip a tile.
In `bench analysts`, parsing was 83% and 91% of two questions on the mailing lists.

## The design

One limb holds the **instants**, at the tile's finest scale. A list of forms (zone and decimals) follows, and planes choose each value's. The header has the count of forms and the least and greatest offset in place of a spelling, so skipping reads no section.

| Option | Verdict |
|---|---|
| **Instants in the limb** | Chosen. A comparison, an extreme and a sort read one limb and no form. A date part adds the form's offset |
| Local clocks in the limb | Not built. Tests on text and date parts would need no forms, but every comparison would, and a tile's range would be hours too wide |
| At most 63 forms, as for spellings | Dropped on paper: some 40 zones with trimmed decimals pass that. The count moved into the spelling's field, and the limit is 512 |
| Keeping times without a zone apart | Not needed. The first design thought that they don't compare with others, but the engine counts them as UTC |

A test on the text goes by the clock's whole seconds. The planes settle the rows that are hours from both ends, the offsets all but those in the ends' own seconds, and only those are spelled.
A column has one separator, since `T` and a space would break that order.

## What it gained

A million JSON records in order of time, in six zones, half with milliseconds, in 55 chunks. Median CPU ms of one thread over 0.4 s, one process each, on a busy VM. The answers were equal.

| Query | Before | After |
|---|---|---|
| a day's window, by `xs:dateTime` | 83.9 | 0.46 |
| the maximum | 79.8 | 3.2 |
| one hour of the day | 79.3 | 12.2 |
| one year | 98.9 | 14.0 |
| a count by `substring(at, 1, 7)` | 51.3 | 9.9 |
| the earliest of each of 100 groups | 119.6 | 16.3 |
| the latest three | 88.7 | 6.7 |
| distinct texts | 663 | 243 |
| `starts-with(at, '2021-03-01')` | 0.32 | 0.28 |
| `contains(at, '+09')` | 23.0 | **55.2**, then 16.0 |

The document went from 18.6 to 15.3 MB. Ingest took 891 ms before, and 547 and 839 in two processes after (best of three each), so we saw no cost.

**The search for a word got worse at first,** since every value was spelled. Now each form is asked whether its zone can end the word, and only those values are spelled.

Drafts and runs got new versions. Otherwise a worker of the release could seal such a tile into a chunk of version 3 during an upgrade, and read its instants as clocks.

## What is left

- **One value that is no timestamp still makes its tile's column text.** The header has no field for how many values are times; the appendix could. The engine would have to parse the rest.
- A date part costs 12 ns a row, in `NumberMath.mapWhole`. Years, months and days could use the table of days that `TimestampStarts` has.
- A zone of seven bytes (a space and `+01:00`), times without seconds, and dates mixed with times stay text.
