# Pruned columns

## The problem

A list or a repeated element was copied whole. On 30 machines, `/matches/match[team/@score][team/@side]` took 1.8 GB of a 15 GB source, and `/json/_[diagnoses][lines]` took 3.8 GB and 273 s to build.

## The options

| Option | Verdict |
|---|---|
| Prune each cell as the projection is spelled | The whole text would still be serialized and sorted. Reasoned only |
| A serialization that takes a tree of names | Probably the quickest for JSON. Its recordings cross holes, so it would need the place in that tree there. Not built |
| **The cell is an expression of `concat` and `string-join` over the wanted leaves** | Chosen. It needs no new operator, and reads only those leaves |

Every node on the way to a leaf is kept, so counts and positions among one name hold. Coverage treats the result as it does a partial object: no value, wildcard or descendant of it is served.

Whether a step misleads, as in `lines/paid` on an array or `lines/_/paid` on an object, depends on members that the query doesn't name. So a column is pruned only if each of its nodes is null or has the type that the steps expect.

## Figures

Three workers and 200 MB of each document, on a host with a load of about 100. Old and new ran side by side on the same cores. CPU s are the workers' in all, for the first build in a process and then for later ones.

| Projection | Stored, before | Now | CPU s, before | Now |
|---|---|---|---|---|
| `/matches/match[attendance][team/@score][team/@side]` by `@season` | 10.4 MB | **0.13 MB** | 35.0; 8.4, 7.4 | 13.9; **2.4, 2.0** |
| `/json/_[diagnoses][lines/_/paid][lines/_/denial/code]` by `member/id`, which had all of `lines` | 20.8 MB | **10.4 MB** | 25.1; 14.7 | 35.3; 14.2, 12.2 |

**A wrong guess:** that the list's build would shrink with its size. It costs about the same, and its first build cost more. Two fifths of its samples are in the listing, which joins strings at each level.

A second one: that any number of attributes would do. Twelve, each with its six escapes, passed the limit on a string's parts and failed the build. So an element of which over six are read stays whole.

## What is left

- Projections under one key are still merged into one, of up to 24 paths a side. One query that needs a list whole, or only tests that it is there, makes it whole for all of them.
- What is taken from an ancestor or a descendant is still copied whole.
