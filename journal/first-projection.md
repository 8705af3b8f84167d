# The first projection

## The problem

On 30 machines, groups with many keys and joins were 85% of the unseen busy hour's task time, and with plain sockets an all-to-all of 16 MB a machine already takes 196 ms. So rows have to be put in key order once.
Copies and rewrites made by hand had shown a sixteenth of the CPU. This entry is about the smallest automatic path that is exact: one definition, built, published, matched and read on a cluster.

## What a copy holds

| Option | Verdict |
|---|---|
| Numbered columns (`c0`, `c1`) of computed values, always in JSON | Rejected by reasoning. XML's values are untyped and JSON's aren't, so every comparison would need rewriting. A name matters too: ordering under a name that ends in `version` is refused |
| `serialize` of the whole row | Prose makes it as large as the source, and rows inside rows are quadratic |
| **A pruned row in the source's format, with its names, types and spellings** | Chosen. An expression that only goes down into kept members needs no rewriting, only a check (`Coverage`). Arrays, nulls, repeated names and all of their refusals come along |

The key is the same case. We first meant to store its value, as the copies by hand did. But a stored `substring(…)` is a JSON string, which meets timestamps by their instant and is checked for misleading order, where the computed one isn't.
So a group has the *columns* of its key, from its first row, and the query computes the key again, once a group. The price is that a key can't be made from a wide column.

## What must be true for equal answers

| Risk | What settles it |
|---|---|
| The engine's equality of keys isn't that of bytes: `7` and `7.0`, one instant in two zones | The build counts groups both ways, and refuses if they differ. We didn't want a second definition of equality |
| Groups come in their keys' order, and `order by` differs from it for timestamps | The build sorts by `string` or `number`, and takes only keys of one type |
| An error must name the source's node | Any error on the copy runs the query on the source |
| The source fails where the copy wouldn't | Refusals that depend on names are planned on the source first. A `let` before the `group by` is evaluated for every row, so only one that can't fail is accepted |
| Rows inside rows have their children in another order | Only aggregates may span rows |

The random test found one such case in its first run. `count(distinct-values(rows[test]/key))` became `groups[has key][some row passes]`, which never ran the test on rows without a key, and so missed their error. The two predicates are now the other way round.

## Where it lives

| Option | Verdict |
|---|---|
| A new kind of file set in the catalog | It would need its own placement, repair, holds and deletion |
| A hidden document with many versions | The commit would have to carry the source's version, through the whole of an ingest |
| **A hidden document for each build, named `~document~id~version`** | Chosen. The name says what it covers, `If-Match: 0` makes one commit win, and the state machine refuses the commit if that version is gone. The mark sorts last, so lists stop at it. Each build leaves one small record behind, as each upload does |

Coordinators learn of builds from the change feed, so choosing costs a query no call. A query takes no hold on a build. A retired one stays for 10 s, and a query that outlasts that falls back to the source.
We took that over a hold in the pin, which would tie a derived thing to the one write that every query waits for.

## Figures

`taskset -c 0-11 bench/projections.py 1GB`, on a quiet VM of 32 vCPUs (AMD EPYC), with 8 workers of one thread, at 700783be. Three clusters; each cell has the least and the greatest of their medians of nine. Answers were equal both ways.

| Query on 1 GB | Wait on the source, ms | On the copy | Task ms on the source | On the copy |
|---|---|---|---|---|
| top ten authors | 98–103 | 41–49 | 508–572 | 126–163 |
| the same, of comments that pass a filter | 57–61 | 36–44 | 182–190 | 105–147 |
| distinct authors | 72–84 | 15–18 | 361–419 | 13–18 |
| authors past a threshold | 85–90 | 24–29 | 428–493 | 53–65 |
| **distinct authors of one day** | **17–21** | **20–26** | **33–39** | **51–72** |
| top ten owners in XML, filtered | 49–58 | 22–30 | 218–245 | 46–55 |
| distinct owners in XML | 44–49 | 12–14 | 196–211 | 10–12 |

| | Ingest, CPU s | Build, CPU s | Stored, MB | The copy, MB |
|---|---|---|---|---|
| comments, JSON | 89–99 | **172–221** | 357 | 186 |
| posts, XML | 28–39 | **45–47** | 535 | 78 |

The first ingest and the first build ran on cold code. So, it turned out, did the queries: the script then started its cluster without the warm-up, and [settled, the top ten takes 17 ms in one process](scans-of-projections.md).

- **We expected a sixteenth of the task time, and got 1.3 to 28 times less.** The copies by hand had one or two columns. Top tens miss the target of 30 ms a GB by up to five times.
- **A narrow window of time is dearer on the copy,** since the source prunes by it and the copy can't. A match has to be weighed by cost.
- **A build costs 1.2 to 2.4 ingests,** where the target is one for all of a document's projections. It surveys by queries, spells each row as text, sorts that as a stored result, and tokenizes it again. Writing columns directly through one sort should replace all of that. The rewrite and the catalog don't depend on it.

## In turn with the release

The same script with the warm-up on, on 16 of the VM's cores: 7d640650 and e7a4c93e in turn, three clusters each. The VM's host was busy in the first three runs, so the source's figures differ by up to a third with no change to its code.

| Query on 1 GB | Release: wait, ms | Task ms | Now, on the source: wait | Now, as it chooses: wait | Task ms |
|---|---|---|---|---|---|
| top ten authors | 114–127 | 540–648 | 96–123 | 33–50 | 100–114 |
| the same, filtered | 64–76 | 215–262 | 56–84 | 34–54 | 93–142 |
| distinct authors | 92–119 | 451–517 | 85–111 | 15–20 | 13 |
| authors past a threshold | 100–117 | 533–623 | 88–113 | 32–39 | 58–64 |
| distinct authors of one day | 24–34 | 41–52 | 22–25 | 24–34, from the source | 28–35 |
| top ten owners in XML, filtered | 73–76 | 274–332 | 49–59 | 22–27 | 38–43 |
| distinct owners in XML | 55–73 | 222–307 | 44–54 | 11–12 | 7–9 |

- The narrow window now goes back to the source by itself.
- **The warm-up didn't close the gap.** After 15 runs a top ten still takes 100 task ms on a cluster, where one settled process takes 15. We don't know how much of that is cold code, and how much the cost of each task.
- Builds took 1.1 to 2.1 times their ingests' CPU. Both then include what was left of the warm-up, so the earlier table is the better measure.
