# Choosing projections

## The problem

The [first projections](first-projection.md) had to be named by hand, were read even where the source was cheaper, and had no bound on their size. The busy hour's target allows nothing to be named.

## When to add one

| Option | Verdict |
|---|---|
| Whenever the planner can name one | A group by country would get a copy of the document, and gain nothing |
| After the second dear query | Coordinators count apart, so it could take six. One dear query is enough, and the budget undoes a poor choice |
| **After one query that was dear and moved rows** | Chosen. It exchanged, took three passes or sent 1 MiB, and cost 50 ms and 30 ms a GB. Those thresholds are guesses from the figures of the first projection, and were not tuned |
| After an ingest, from the census | Not built. So the first hour reads the source |

The planner gives alternatives. The next is taken only if the query *began* after the earlier one was ready or had failed. Otherwise each query that ended during a build would add another.

A definition is shown to all of the document's readers. Rows never have a predicate, but a key may have literals, and the parser has by then put parameters in their place.
We allow a short list of shapes, and no literal at all if the query has parameters. The price is that `tag[@k = 'highway']/@v` has to be asked for.

## Remembering what not to choose

A coordinator's memory wouldn't do, since another would choose it again. So a dropped, failed or evicted one stays in the catalog as a *shelved* entry, with a time.
Users' own, automatic and shelved entries each have their own limit, and users' own builds their own place in line, so no kind crowds out another.

## The source or the copy

| Option | Verdict |
|---|---|
| Estimate what the source would skip | The synopses are in the tiles, on the workers. The coordinator would need a pass to learn that |
| Now and then send a real query to the source | That query may be the 14 s one that projections are there to remove |
| Race both | It doubles the cost of every query |
| **Compare task times by form, after one trial in the background** | Chosen. The trial gives way to queries, and is stopped at twice the projection's time |

A narrow and a wide window have one form. So the source's figure is its latest run: one wide window pays the source's price, and the form then stays on the copy.
The copy's figure is its least run, since a cold first run would otherwise send the form away for good. Two cold runs still did, so a copy that lost narrowly is [read again](an-unseen-set-once-settled.md#a-projection-that-lost-while-it-was-cold).

## Figures

`spinecut bench analysts --set 4 --size 250MB --runs 3 --phases first-hour,settled`, once, with 4 workers on 4 cores of a host whose load was over 100. **Its times are no measurement**, and only their ratios say something.
All 30 answers were right in both phases. No query read a projection in the first hour's four rounds, and six did once settled.

| Task ms a GB | First hour | Settled |
|---|---|---|
| `reviews/reviewers` | 1,777 | 22 |
| `reviews/unverified-praise` | 504 | 391 |
| `reviews/join-lowered-ratings` | 1,343 | 313 |
| `reviews/join-updated-helpful-reviews` | 997 | 304 |
| `discogs/join-issued-abroad` | 4,625 | 731 |
| `traces/join-retries-of-failures` | 618 | 27 |
| for scale, `discogs/long-tracks`, which reads none | 1,086 | 524 |
| `discogs/common-track-titles`, whose copy was evicted | 5,985 | 5,464 |

The cluster chose eight. Four were kept, one failed on a key with several values, and **three found no room in the budget.**

- **We expected the budget to bind rarely.** But a copy with all narrow columns is most of a document that has little prose: two of `discogs` took 42 and 45 MB, and only one fitted. So the dearest question of the set isn't served.
  A copy with only the columns that were asked for would fit, and is the next thing to try when a wide one doesn't.
- A size is known only after the build, so an evicted copy has cost its whole build.
- The benchmark waits for builds, and asks again while that leads to new ones, because of the alternatives.

The choice by cost, once, on the same host: 2.5 million rows in the order of `t`, and a distinct count of users in a window of `t`, with new literals each time.

| Queries, in order | Read | Task ms |
|---|---|---|
| two windows of 2,000 rows | the copy, cold | 1,454 and 824 |
| six more, after the trial | the source | 4 to 22 |
| a window of 2 million rows | the source | 892 |
| two more | the copy | 196 and 111 |

So a workload that mixes both under one form keeps the wide windows' gain and loses the narrow ones'. Telling them apart needs an estimate of what the source would skip.
A `drain --wait` that began 3 s into that copy's build stopped it, and ended in 3 s. The next build succeeded.
