# What the fixes cost in time

Many fixes in [bugs/](bugs/) touch the main job: a header on each call to a worker, a check of each chunk's name and of each part's place, one more round trip for each slice,
a share of each worker for the oldest query, a third copy of a sort's runs, a digest of each source, and a Boolean fold beside any that uses `number()`. We timed them together, and none by itself.

**Method.** 65baa26b and d85ad089 in turn, three runs each, on one idle host of 32 cores (AMD EPYC). Each run starts `up --no-warmup`, and ingests 1 GB of `generate --shape threads`.
The Python client then asks one query at a time, each with a new literal; a figure is the median of the later half. The command line writes the CSV.

| In ms | 65baa26b | With the fixes |
|---|---|---|
| a count on a tiny document, 1,000 times | 9.1, 8.6, 8.1 | 9.4, 9.6, 8.7 |
| `count(//post[score > N])`, 200 times | 13.8, 12.7, 12.4 | 14.8, 13.4, 13.4 |
| those posts grouped by `@author`, 40 times | 57.6, 32.5, 32.1 | 33.7, 37.6, 33.3 |
| their distinct `amount`s, 10 times | 157.4, 71.8, 66.0 | 66.2, 76.5, 67.6 |
| `count(//post[contains(., 'abN')])`, 40 times | 142, 118, 113 | 131, 127, 119 |
| the manual's heaviest path, on a chain of 300 MB, 40 times | 43.7, 35.2, 35.8 | **54.6, 54.0, 49.0** |
| a second ingest, of the file | 3,479, 2,767, 2,665 | 2,850, 2,952, 2,569 |
| a third, from a pipe | 4,584, 4,035, 4,090 | **5,682, 5,606, 5,175** |
| every post's `@id` as CSV | 2,515, 2,395, 2,120 | 2,549, 2,241, 2,339 |
| the same, sorted by `score` | 1,919, 1,907, 1,758 | 1,686, 1,973, 1,912 |

The fold takes half as long again, presumably for passing NaN through it. A piped ingest takes over a third longer, presumably for the client's SHA-256. The tiny count and the filter take 5 to 10% longer at the median, with ranges that overlap.
An earlier timing of 8df30c9d, which had no pipe, gave 44.4, 46.8, 48.3 against 62.8, 62.1, 62.2 for the fold, and 16.9, 18.0, 15.5 against 19.8, 18.4, 18.6 for the filter. Its other rows overlapped.
Not timed: many analysts at once, exchanges, chunks that 65baa26b stored, patterns, DTDs, exports, and anything across machines.

**A mistake.** Our first timing filtered and grouped on `@score`. In this document `score` is an element, so those queries matched nothing and read almost nothing, and we reported "no change" for them.
A hint on standard error gave it away only when the script was used again. It now prints a count as well.
