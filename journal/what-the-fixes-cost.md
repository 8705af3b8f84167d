# What the fixes cost in time

Several fixes in [bugs/](bugs/) touch the main job: a header on each call to a worker, a second thread for the audit line, a check of each chunk's name, one more round trip for each slice,
and one more catalog write for a download. We timed them together, and none by itself.

**Method.** 65baa26b and 7c40e1e1 in turn, three runs each, on one idle host of 32 cores (AMD EPYC). Each run starts `up --no-warmup`, and ingests 1 GB of `generate --shape threads` twice, timing the second.
The Python client then asks one query at a time, each with a new literal; a figure is the median of the later half. Last, the command line writes `//post/string(@id)` as CSV.

| In ms | 65baa26b | With the fixes |
|---|---|---|
| a count on a tiny document, 1,000 times | 8.47, 8.33, 8.33 | 8.86, 8.19, 7.40 |
| `count(//post[@score > N])`, 200 times | 5.82, 5.45, 5.48 | 5.87, 5.75, 4.98 |
| those posts grouped by `@author`, 40 times | 6.37, 6.51, 5.90 | 7.52, 6.25, 4.92 |
| the ingest | 3,506, 2,674, 2,797 | 3,086, 2,842, 2,742 |
| the download | 3,461, 2,929, 2,836 | 2,919, 3,177, 2,658 |

No median moved out of the earlier range. Three runs can't show a cost of under about a tenth. Not timed: many analysts at once, patterns, DTDs, exports, and anything across machines.
