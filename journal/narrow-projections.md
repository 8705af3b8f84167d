# Narrow projections

## The problem

[On 30 machines](where-the-time-goes-with-projections.md), one copy of `certificates` with all of its narrow columns took 99% of the budget. It pushed out a second, and left no room for the join that set the p99.
Two copies of `charities` differed only in one ancestor's path. Five dear forms had builds that failed, and nothing was ready in the first hour.

## Which columns

| Option | Verdict |
|---|---|
| All narrow columns | It was the rule. A document without prose is then copied whole, for each key |
| Those that queries read, and cheap ones while they fit | Rejected for copies that queries lead to. A build costs by the node, not by the stored byte, and so does a scan. It is kept for guesses |
| **Those that queries read, widened on a miss** | Chosen. The price is a build for each new column |
| The columns as a new field of the catalog and the API | Not needed. They are predicates of the rows, as what is taken from an ancestor already was |
| Widening under the same ID | The hidden name has the ID and the version, so two builds would collide. A wider one is a new entry, and the narrower answers until it is ready |

The rewrite's own check records which paths it walks, so what is wanted and what is served can't differ. A row has its key's columns only if a query reads them there.

Stored size as a share of the source's, on 40 MB. It was not measured at a larger size.

| Form | All narrow columns, at 30 GB | Named |
|---|---|---|
| `certificates/join-compromised-keys` | 99% | 13% |
| `certificates/busiest-domains` | 32% | 5% |
| `certificates/join-former-issuers` | no room | 32% |
| `ethereum/contracts-by-gas` | about 30% | 36%, as it tests a long `input` |

Of 77 copies for sets 3 to 7, three in five took under 10%, and the largest 48%. So we **didn't estimate sizes before building:** the census has no lengths, and the budget now seldom binds. A full budget admits only what would save more than a copy that is there.
The dearest query's copy is built first, rather than the best by saving per cost, since the p99 goes by the dearest form. Forms arrive in any order, so one that is twice as dear as all that are being built for begins at once.

## What else is served

CPU ms a GB in tasks, the least of repeated runs on one thread and 40 MB, on a host with twice as many threads as cores. **They may be off twofold,** and the source pays for no exchange.

| Change | Form | Source | Copy |
|---|---|---|---|
| A count or a sum over descendants or ancestors is a column | `join-forks-past-their-upstream` | 147 | 12 |
| | `join-longest-continued` | 109* | 7 |
| | `busiest-pages` | 55* | 30 |
| A parent's values are taken along though parents nest | `exports-of-a-country` | 204 | 54 |
| | `callees` | 113 | 86 |
| What is carried is limited on average, not at worst | `inventors-by-country` | 38 | 59 |
| A named column may be wider | `days-pending-by-section` | 204 | 111 |
| A second key that follows from the first is computed once a group | `largest-servers` | 440 | 233 cold, from 461 |
| A slow scan leads to a copy though it moves no rows | `lineage-a-month` | 122 | 31 |

\* From an earlier table.

- Several rows' totals add up only if no node counts for two, which the build checks.
- A parent without rows is stored as a stand-in, for the errors of its filter. Under `//_` most nodes are such, so of those with nothing to carry only one is kept.
- Joins whose keys repeat on both sides are served where pairs are only counted. No question of sets 3 to 7 is one, so that has no figure.

**Still on the source:** rows with several keys (`hashtags`, `needing-a-withdrawn-package`, `join-patents-citing-a-firm`), a condition on *any* of nested ancestors (`heirs-of-a-mutation`),
nodes in the result, which show their positions (`join-originals-of-an-artist`, `largest-clades-of-a-mutation`), and two documents. The dearest forms of sets 6 and 7 are now among these.

## Flattening the copy: rejected

`join-former-issuers` took 72 to 127 ms a GB on its copy, whose rows are `{"parsed": {"issuer": {"organization": …}}}` in an array. We expected half of that without those levels, and edited the copy's text by hand to see.

| Layout | ms on 100 MB |
|---|---|
| as built | 12.7 |
| without the objects around the column | 11.0 |
| and rows as repeated members, with no array | 9.6 |
| as built, only counting the filtered side | 4.4 |

That isn't worth a second spelling of every path. Two thirds of its groups have no partner, and are read only for errors. Storing those apart might gain more, and wasn't tried.

## Guessing after an ingest

The census counts names, but not distinct values or paths. So the cluster draws 600 top-level records, and looks 40 values of a likely member up in the whole document. That takes 10 to 26 passes.

On the 15 documents of sets 3 to 7, it found the member that refers to other records in ten. It missed that of `discogs`, and no link that it found was false. With three guesses a document, 12 of 36 were read by some question, among them both joins of `certificates`.
Third guesses and phrases never were, so there are now two, and no phrases. **These rules were set on the documents that they were counted on.**

The two guesses for `certificates` take 65% and 29% of its budget, so the next copy pushes one out. We capped a guess's columns at 8% of the stored size by the sample's estimate.
The larger then still took 58%, and three questions on other documents lost their dates, so the cap went. The smaller guess is given up first, unless the larger one's queries have a narrow copy.

Keys of nested rows, such as `//citation`, aren't guessed. Nor does a guess of `/all/record` serve a query that writes `//record`. A guess is wide and slow to build, so a query that reads one gets a narrow copy too, and a new version gets only that.

## New versions and appends

On 30 machines, the settled hour's slowest queries were 4 of 16 `join-former-issuers` and 4 of 18 `join-compromised-keys` that read no copy. The ingest beside them had replaced `certificates`, which is the likely cause.
Copies are now built again in the order of their queries' cost, and not in that of their last builds. That hasn't been measured.
The benchmark sends the same text again, so keeping the copies of an equal version would hide the gap. We didn't, since real versions differ.

A copy is still built anew for each version, and the source answers meanwhile. Covering only the first rows wasn't tried.
With choosing on by default, a growing document that nobody asks about would have been copied for a week. One that is unread for an hour is now dropped when versions follow within an hour.
