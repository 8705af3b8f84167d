# Projections for nearly every grouping

## The problem

On [an unseen set](where-the-time-goes-with-cheap-builds.md), three groupings cost 900 to 1,500 task ms a GB, where those that a projection served cost 17 to 127. All three count distinct values within groups.
We had guessed that two of them had a projection and didn't read it. Building what each wanted, on 60 MB, showed otherwise:

| Form | Cause |
|---|---|
| `subjects-by-repository` | It wanted none, since `$e//subject` is no column. The projection that we had matched to it can't have been built for it |
| `clubs-with-most-starters` | The one by the counted key failed, as a team has many players. The one by the club took a set for each group, and declines once a group has over 4,096 rows. A wish is made before those are counted |
| `members-with-many-pharmacies` | It was served by the counted key, which still exchanges a row for each pair: 475 CPU ms a GB against 238 on the source |

The same survey of all 116 keyed questions without a join, in sets 1 to 7, 9 and 10, found a fourth cause. **All five on `crossref`, and one on `filings`, were built and never read.**
A query was kept from projections unless planning ruled out every slip, such as a missing `_`. One array in an array defeats that for any `/json/_/name`, and so do many names.

## Distinct values within groups

| Option | Verdict |
|---|---|
| By the counted key, and then add up by group | Was built, and is deleted. It gains little with few groups (738 against 976 on `active-senders-a-day`), and loses with many. While it served a query, no better one was wished for |
| By the group's key, with a set for each | An object a value, and a second run past 4,096. It stays only for a user's wide projection |
| One flat key of both | The groups would be exchanged again. Reasoned only |
| **One more level: group, value, rows** | The count is one of children, for a group of any size. Chosen |

If a row has many values, they become a second side under the same key. The first side keeps the rows, so groups with no value, other aggregates and the filters' errors stay exact. The second then needs no stand-ins.

## General rules in place of patterns

| Rule | Serves |
|---|---|
| Any path up or down from a row is a stored column (`Reach`) | ancestors in keys, filters and results; `.//year`; the second side above; nested loops, which become one loop and paths back |
| A key is a list | several keys |
| A group keeps its rows' order, if they can't nest | `$r[1]`, `string-join`, first and last times |
| A key may have several values | groups of words |
| Stand-ins for each filtered step | `a[…]/b[…]/c` |
| A sum or a count through a JSON list is one stored number | the same queries as before, without copying the list, which took 12 to 22 CPU s a GB on a cluster. The new build wasn't timed there |
| The source's names are read once for a form and a version | documents whose profile leaves a slip possible |

A path has a node once, but each row has its own copy of an ancestor. So copies from several rows may only be tested, or go to `min`, `max` and distinct counts. For the same reason, a query that steps on from the rows of a word wants a build in which no row has a word twice.

## Figures

`bench analysts --set 10 --size 100MB --seed 5 --workers 3 --phases settled`, once, on four cores that also ran tests. So the figures are high, and only a row's ratio says much. The sum through a list came later.

| Task ms a GB (supersteps) | Source | Projection |
|---|---|---|
| `members-with-many-pharmacies` | 747 (2) | 28 (2) |
| `subjects-by-repository` | 2,157 (8) | 74 (2) |
| `clubs-with-most-starters` | 1,382 (4) | 236 (2) |
| `paid-by-month`, two keys | 1,845 (2) | 306 (2) |
| `online-under-a-restriction`, nested ancestors | 1,202 (4) | 371 (4) |

| Questions that want a projection | Before | After |
|---|---|---|
| the 116 | 97 | 110 |
| 24 further groupings in varied spellings | 4 | 22 |

The 24 were model-written, by the author of these rules and after the first two of them. Eleven were served at that point, and the later rules were made for the rest, so **22 is no figure for unseen queries.**
A wish can still fail: `heirs-of-a-mutation` for ancestors inside one another, and `lists-that-mention` for prose.

## Not done

- Keys that are dates, booleans or `name()`; rows chosen by position, as in `Author[last()]`; a condition on an `ancestor::` step.
- A median still exchanges its groups: 635 CPU ms a GB against 690 on the source, by provider and with cold code.
- A repeated element was still copied whole, though a query read two of its attributes. It is [now pruned](pruned-columns.md).
- A built projection can still go unread: for a total over rows inside rows, for a member that turns out too wide to copy whole, and for version numbers that would be respelled. The query's next wish is then tried.

## A wrong guess

That one process's first timings of a small projection say what it costs. The second asking of the same question in that process took a half to a ninth as long.
