# What the fixes cost in time

Many fixes in [bugs/](bugs/) touch the main job: a header on each call to a worker, a check of each chunk's name and of each part's place, one more round trip for each slice,
a share of each worker for the oldest query, a third copy of a sort's runs, a digest of each source, and a Boolean fold beside any that uses `number()`. We timed them together, and none by itself.

**Method.** 65baa26b and a293d8cc in turn, three runs each, on one idle host of 32 cores (AMD EPYC). Each run starts `up --no-warmup`, and ingests 1 GB of `generate --shape threads`.
The Python client then asks one query at a time, each with a new literal; a figure is the median of the later half. The command line writes the CSV.

| In ms | 65baa26b | With the fixes |
|---|---|---|
| a count on a tiny document, 1,000 times | 8.6, 8.7, 7.1 | 8.3, 8.0, 9.1 |
| `count(//post[score > N])`, 200 times | 12.4, 12.5, 11.8 | 12.4, 12.7, 12.4 |
| those posts grouped by `@author`, 40 times | 41.1, 32.1, 32.8 | 34.2, 32.5, 33.5 |
| their distinct `amount`s, 10 times | 88.3, 71.2, 63.8 | 65.5, 62.7, 68.3 |
| `count(//post[contains(., 'abN')])`, 40 times | 122, 109, 112 | 126, 127, 114 |
| the manual's heaviest path, on a chain of 300 MB, 40 times | 39.6, 40.0, 38.3 | **51.2, 52.2, 46.9** |
| `=` in a window of 20 ancestors, on that chain, 4 times | 3,054, 3,112, 2,826 | 298, 269, 266 |
| a second ingest, of the file | 3,108, 2,524, 2,797 | 2,644, 2,829, 2,612 |
| a third, from a pipe | 4,875, 4,006, 4,551 | **5,644, 5,293, 5,046** |
| every post's `@id` as CSV | 2,477, 2,315, 2,275 | 2,481, 2,144, 2,171 |
| the same, sorted by `score` | 2,023, 1,780, 1,662 | 1,762, 1,915, 2,007 |

At the median the fold takes 30% longer, presumably for passing NaN through it, and a piped ingest 16%, presumably for the client's SHA-256. The search takes 12% longer and the sorted download 8%, with ranges that overlap.
Earlier timings were worse. At d85ad089 the fold gave 43.7, 35.2, 35.8 against 54.6, 54.0, 49.0, the pipe 4,584, 4,035, 4,090 against 5,682, 5,606, 5,175, and the filter 13.8, 12.7, 12.4 against 14.8, 13.4, 13.4.
At 8df30c9d, with no pipe, the fold gave 44.4, 46.8, 48.3 against 62.8, 62.1, 62.2, and the filter 16.9, 18.0, 15.5 against 19.8, 18.4, 18.6.

**The last fixes** changed how a wildcard reads a tile, and added calls to the catalog before rows are stored. So we timed 65baa26b and 75b79b63 in the same way, on another such host, but with Python writing the CSV to memory.

| In ms | 65baa26b | With the fixes |
|---|---|---|
| the filter | 18.9, 17.4, 16.4 | 17.0, 18.7, 16.0 |
| the search | 136, 124, 109 | 134, 136, 112 |
| the heaviest path | 46.4, 46.2, 41.6 | **54.6, 51.2, 46.7** |
| `count(/json/_/*[. > N])` on 300,000 records with 10 of 100 keys, 60 times | 29.0, 29.0, 28.6 | **35.9, 33.4, 31.9** |
| `sum(/json/_/*)` on those, 60 times | 26.4, 26.2, 21.9 | **32.9, 32.3, 30.9** |
| every post's `@id` as CSV, 4 times | 514, 635, 532 | 550, 502, 471 |

The two wildcards take 15% and 23% longer at the median. One run on a busy machine was [far worse](bugs/engine-06-wildcard-took-a-column-for-each-key.md): three to ten times.

Not timed: many analysts at once, exchanges, chunks that 65baa26b stored, patterns, DTDs, exports, and anything across machines. Each file in [bugs/](bugs/) has its fix's other costs.

**A mistake.** Our first timing filtered and grouped on `@score`. In this document `score` is an element, so those queries matched nothing and read almost nothing, and we reported "no change" for them.
A hint on standard error gave it away only when the script was used again. It now prints a count as well.
