# The first rows of an order, and quantiles

**The problem.** On 50 MB the first 10,000 rows of a sort cost 5 CPU seconds, and the 100,000th 57. Each task made and sent its own first k
as objects, so small chunks sent nearly all their rows. Rows that tied on the first key all became objects too. A top ten by depth
took a chain 5.6 times as long as a balanced tree, since each tile beat all before it and was ranked in full. There was no median.

Figures are CPU ms on one core of a 32-vCPU AMD EPYC VM, at a load of 20 to 190, where a repeat can differ twofold.

## Within a tile

Rows are divided by the kind of their key. One row's key is found by quickselect, and then the column's own vector comparison cuts the rest.
Rows that tie go on to the next key, and last to their position, which also serves a field whose rows aren't in document order.
The quickselect runs first on √(nk) evenly spaced rows, so it costs the same in whatever order they come.

| Top ten by depth, 100 MB | Chain | Balanced |
|---|---|---|
| Before | 144 | 26 |
| After, in two runs | 45, 32 | 26, 26 |

JSON numbers are now ranked as stored. Comparing their spellings had been the way around slow 64-bit ids, which limbs have ended.

## Across tasks

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| Entries as sortable bytes, in one pass | Still k entries from every chunk, each with its values |
| A first pass over a long's worth of the first key | Timestamps and URLs tie on their first bytes, and so do Booleans |
| Each tile's rows at ranks 1, 2, 4, … as a safe bound | Needs every tile sorted by all keys |
| **A bound from a sample, and a third pass if it was too tight** | Chosen. It is the same listing three times, so it takes any keys |

The bound is the m-th row of a sample, with m from 64 to 1,024, drawn so that it lies 4.5 standard deviations past the k-th row.
The driver leaves out a pass whose sinks can have no rows, so the third costs nothing unless it is needed.

| 3.8 million rows in 50 chunks of 1 MB | Tasks | Driver |
|---|---|---|
| A maximum, for scale | 5 | 5 |
| The first 10,000 | 161 | 63 |
| The 100,000th | 290 | 335 |
| Refusing a `string-join` of them all, which had taken 10 s | 143 | 123 |

The roofline is two scans and about 1.2 k entries. That is far from "one scan" on so small a document: an entry is still a few objects in a
sorted tree, at 3 µs or more on each side. But that part no longer grows with the document.

## Quantiles

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| Group by value, and add up counts | One pass, but every distinct value reaches the coordinator |
| Bracket the rank by a sample | What lies within grows with the document, and groups need a sample each |
| Histograms over the nearest double | A correctly rounded double of a 17-digit decimal is slow, and any other would depend on the column's scale |
| **Histograms over the power of ten and the first 16 digits** | Chosen |

A histogram is an ordinary grouping with the bucket as one more key, so groups, words and lists of paths come for nothing. Each bucket keeps its least
and greatest member, so small integers need one pass. Once 100,000 numbers or fewer remain they are listed. There are five rounds at most.
Numbers that share 16 digits, or lie beyond 10^±100, are told apart only in the last, and count toward the limit on groups there.

On 2 GB of comments (5.8 million records, four workers on 8 busy cores) the median score took one pass and 0.3 s, and the median of full
doubles two passes and 0.9 s. The median for each of 200,000 authors took 7 s, since most rows are alone in their bucket.
All three equal Python's `statistics.median`.
