# The release on 30 machines

## The questions

One host can't answer these: its workers share their cores, and a call costs it a tenth of what it does between machines.

1. What is the busy hour's p99 on set 8, which was held back from all of this release's work, beside 0.5.0?
2. What does a burst of 20 queries a second do to it?
3. What do a machine lost every 30 s, a lost coordinator and a restart of every node in turn do to it?
4. Does the hard set 10 still take seconds, after the work on local joins and on builds?

Thirty workers are the fewest that the targets name. [The run on 240](thirty-and-240-machines.md) isn't repeated, since nothing has changed in what a pass costs.

## The answers

**On the held-back set the settled p99 is 6.6 s, 35 s and over 37 s,** where 0.5.0 has 54 to 93 s and 250 ms is wanted. Until the largest document got its new version, it was 0.8 to 1.7 s.
In the first hour it is 171 s, which is worse than 0.5.0. No answer was wrong.

The build is dfa879a2, and the command `bench busy-hour --sets N --size 30GB --seconds 300`, with the seeds 8317, 1031 and 7719 for sets 8, 10 and 11.
Workers had one core and 4 GB, all AMD of family 26, 2 ms apart through tunnels that use their cores. The five coordinators and the client had 8 cores each. 0.5.0 ran at the same time on 36 machines of its own, not in turn. All of it took 158 core-hours.

| Set | Build and phase | Queries | p50 ms | p90 | p99 | Worst | New version at | p99 before it | After |
|---|---|---|---|---|---|---|---|---|---|
| 8 | 0.5.0 | 1,191 | 1,823 | 37,647 | 93,006 | 125,921 | none | | |
| | | 1,191 | 841 | 9,157 | 54,201 | 91,113 | none | | |
| | | 1,191 | 792 | 11,650 | 57,922 | 91,604 | none | | |
| | first hour | 1,191 | 576 | 7,999 | **171,153** | 229,854 | none | | |
| | settled | 1,170 | 167 | 801 | **6,612** | 66,844 | 189 s | 1,735 | 44,544 |
| | | 1,191 | 162 | 1,129 | **34,714** | 132,260 | 190 s | 792 | 103,985 |
| | stopped early | 1,182 | 227 | 1,915 | **over 37,777** | over 130,659 | 174 s | 877 | over 47,538 |
| 10, seen | settled | 1,196 | 87 | 332 | 2,426 | 6,859 | 165 s | 287 | 3,439 |
| 11, seen | first hour | 1,185 | 103 | 256 | 574 | 1,209 | none | | |
| | settled | 1,175 | 87 | 182 | 843 | 3,610 | 194 s | 198 | 2,327 |

The time of a new version is that of the first query which lost its projection. We took the third settled run's cluster down by mistake while nine of its queries still waited. Counted as infinite waits, those make its p99 85 s.

- **A new version sets the p99 on every set.** Its projections are all gone at once, and weren't all back when the runs ended, 105 to 135 s later. The work on the order of builds didn't cure that.
  These runs are worse than [the last ones](thirty-and-240-machines.md) on set 11 mainly by their timing: the client had 8 cores and not 4, the ingest ran at 100 to 160 MB/s, and so the new version came sooner.
- **One join overloads the cluster.** On the source, `join-players-who-left` takes 9,000 to 11,400 task ms a GB, or over 4 minutes of CPU for each query. It is 2% of the queries, so it alone asks for three quarters of the workers or more. On its projection it waits about half a second or less.
- **An overloaded cluster can't build its way out.** Builds give way to queries, and none that a query had asked for served the first hour: only a guess did, for 25 queries. We expected the p99 to fall within that run.
- **Light queries fare better than on 0.5.0, and the heaviest worse,** since long tasks now pause for short ones. That is our reading of the first hour's lower p90 and doubled p99. The builds also took some of the time.
- **Without a new version, set 8's tail is mostly three forms.** `length-by-ending` is dear even on its projection, and none serves `results-of-a-line` or `join-new-binaries`, which takes 3,800 to 5,600 task ms a GB in ten passes.
- Five projections of set 8 failed to build: a key with two values a row, two lists past the limit of `string-join`, and two columns that are too long.
- Hedges are still 14 to 86 a query.

### A burst, and failures

Set 11, settled, once each. No new version was saved in these runs, no query was refused, and every answer was right.

| | Seconds | Queries | p50 ms | p99 | Worst | p99 ÷ calm |
|---|---|---|---|---|---|---|
| calm | 100 | 417 | 78 | 194 | 233 | |
| then 20 more queries a second | 30 | 679 | | 275 | | 1.4 |
| a worker loses power every 30 s, and starts again after 22 | 180 | 732 | 87 | 229 | 373 | 1.2 |
| the catalog's leader, which is a coordinator, loses power for 30 s | 150 | 620 | 75 | 269 | 709 | 1.4 |

A machine without power here resets its peers' connections at once, so a silent one may cost more. A restart of every node in turn was not run, for lack of time, nor a lost rack.

## What we would do next

1. **Make a version and its projections current together,** or let queries choose the last version that has them. The first delays the acknowledgement, and the second breaks freshness unless it is asked for. Building from the ingest's own rows, while they arrive, would do neither.
2. **Let a build pass the queries that it would serve.** Here one build costs about as much as a few such queries.
3. Serve joins on a deep document like `join-new-binaries`.

Set 8 has now been read, though not profiled. A further claim about unseen queries needs a new set.
