# A column for each key of a list of pairs

The method is that of [picks without positions](picks-without-positions.md), on `changesets`.

**The problem.** In `<tag k="source" v="gps"/>` all values shared one column. Comments kept it from having a dictionary, so `tag[@k = 'source']/@v = 'survey'` searched every block of prose: 95% of its time.

| Option | Verdict |
|---|---|
| Make each pair a field of its record | Not built. Export and every other view would have to undo it |
| A dictionary with exceptions | Not built. It is a new encoding, and gives no key a range or numbers of its own |
| Find such lists by their values | Not built. `<DescriptorName MajorTopicYN="Y">` would pass, and its one dictionary would become two |
| **Give the frequent keys' values labels of their own, and find the lists by name** | Chosen. Paths get their columns in the same way, so the format and its readers didn't change |

| Query, ms a GB | Before | After |
|---|---|---|
| `tag[@k = 'source']/@v = 'survey'` | 67 to 71 | 8 to 9 |
| `starts-with(tag[@k = 'created_by']/@v, 'JOSM')` | 82 to 83 | 9 to 11 |
| groups by one key's value | 77 to 116 | 13 to 19 |
| `changesets/editors-by-year` | 185 to 197 | 73 to 108 |
| `changesets/median-height` | 156 to 187 | 39 to 59 |

**What it costs.** The stored size is 0.89 of what it was, and on ten other documents the same. Splitting is 6% of the samples of this document's ingest.
Its CPU, in three turns on a busy host, was 1,720 to 2,670 ms, against 1,650 to 2,170 before and 1,390 to 1,630 in the release. The best runs are 1.24 apart, where the limit is 1.25, so **this needs a quiet run.**
A query on all keys' values reads several columns: their lengths take 30 where the release takes 23.

**What is left.** Only tiles with a table of paths are split, so lists in records that nest are not. Nor are values inside an array, or lists with other names than `PairSplitter` knows.
