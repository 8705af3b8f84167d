# What the fixes cost in time

Many fixes in [bugs/](bugs/) touch the main job: a header on each call to a worker, a check of each chunk's name and of each part's place, one more round trip for each slice,
a share of each worker for the oldest query, a third copy of a sort's runs, and a Boolean fold beside any that uses `number()`. We timed them together, and none by itself.

**Method.** 65baa26b and 8df30c9d in turn, three runs each, on one idle host of 32 cores (AMD EPYC). Each run starts `up --no-warmup`, and ingests 1 GB of `generate --shape threads`.
The Python client then asks one query at a time, each with a new literal; a figure is the median of the later half. The command line writes the CSV.

| In ms | 65baa26b | With the fixes |
|---|---|---|
| a count on a tiny document, 1,000 times | 8.75, 9.48, 8.32 | 10.27, 9.08, 8.11 |
| `count(//post[score > N])`, 200 times | 16.9, 18.0, 15.5 | **19.8, 18.4, 18.6** |
| those posts grouped by `@author`, 40 times | 60.8, 34.0, 31.9 | 40.3, 35.7, 39.0 |
| their distinct `amount`s, 10 times | 129.9, 66.0, 64.1 | 71.2, 73.2, 81.0 |
| `count(//post[contains(., 'abN')])`, 40 times | 136, 133, 118 | 144, 137, 115 |
| the manual's heaviest path, on a chain of 300 MB, 40 times | 44.4, 46.8, 48.3 | **62.8, 62.1, 62.2** |
| a second ingest | 3,493, 2,936, 2,871 | 3,096, 2,977, 2,843 |
| every post's `@id` as CSV | 2,995, 2,617, 2,406 | 2,842, 2,449, 2,293 |
| the same, sorted by `score` | 3,408, 3,104, 2,943 | 2,891, 2,938, 2,716 |

The fold takes a third longer, presumably for passing NaN through it. The filter takes about a tenth longer. The groups and the distinct values may do so too, but the release's first run spans the difference.
Not timed: many analysts at once, exchanges, chunks that 65baa26b stored, patterns, DTDs, exports, and anything across machines.

**A mistake.** Our first timing filtered and grouped on `@score`. In this document `score` is an element, so those queries matched nothing and read almost nothing, and we reported "no change" for them.
A hint on standard error gave it away only when the script was used again. It now prints a count as well.
