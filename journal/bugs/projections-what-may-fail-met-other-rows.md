# Rewrites for projections that lost an error, a position or an instant

**Found by** a model that compared queries with and without projections, the third in a row to find a difference.

| Query | What a projection did | Cause | Now |
|---|---|---|---|
| `count(distinct-values($r[n > 0]/tags/_))`, where a row without tags has no number | answered | the condition was moved to the tags | it is also evaluated from the group's own rows, which store its columns |
| The same with `[a < b]`, after a `where` that drops a group | lost `MISLEADING_STRING` | counts were bound before the `where`, so the dropped rows' words made the rest text | a count with conditions of its own stays where it is written |
| `let $x := $r[2]`, and then `distinct-values($x/v)` | took the position for true | predicates were checked before the `let` was put in | such a count is not read as one of children |
| `let $q := $t/o/q` before a loop or a `group by`, or as a function's argument, where `o` can be an array | lost `MISLEADING_PATH` | a path to members was taken never to fail, and was evaluated for fewer rows | `MovedPaths` leaves it to the source if the census says that a step may be refused |
| A word that is a timestamp, compared with another spelling of it | false | the stored word was read through `string`, which asks for text | through `string` only if the query's key is |
| The key `string(a < b)`, with a filter | lost `MISLEADING_STRING` | the build compared all rows' strings, and the query those of each group's first row | no query is read as having such a key. Comparisons with a number, and equalities with a word, still are |
| `for $o in $b/o` in a join, and then `$o/q`, where `o` can be an array | lost `MISLEADING_PATH` | the loop's path was wrapped in a local join, a call behind which `ArrayUses` knew no member's name | it looks through those calls |
| `for $r in /json/_/l/_ group by $k := string($r)` with `$r/v`, where `l` can be an object | lost `MISLEADING_PATH` | such rows are copied whole, so the build never takes the step | `MovedPaths` leaves it to the source |

The last two were found afterwards, by the wider random queries and by trying their neighbours.
Most are of one kind: something that may fail met other rows than in the query. Fewer rows lose an error.
More rows usually cost only a run on the source, but they can lose `MISLEADING_STRING`, which goes by all the values that reach a use.

**Options for paths.** To move no path of two steps would have left every `let $x := $r/a/b` between loops to the source, on all documents. To evaluate each one in full would have cost every such query a pass over its rows.
The census knows which names are ever arrays, and on most documents none of those is in such a path. A projection may still be built for a query that it then doesn't serve.

**A mistake on the way.** A count that stays in place repeats the rows' filters there, where a later `let` may have rebound one of their variables. That gave a wrong count, which the usual 300 cases missed, and a run of 8,500 showed twice. Such a count is now not read as one of children.

**Cost.** The 295 questions of the analysts' sets, but for set 8, want the same projections as before, and the same 162 are served on documents of 256 KB.

**Why the random queries missed them.** Their documents had up to 44 records, and an odd value in every eighth or in none. So an error came from the rows that both plans read, and hid its loss on the others.
No object was ever an array, no list of tags was empty, and no member had words among numerals. The grammars had few conditions inside aggregates, and no `let` with a position.
`KeyedRecords` now also makes short documents with two kinds of quirk each, and `keyed-irregular.grammar` puts what may fail wherever a rewrite moves things. Before the fixes, three of its first four kinds failed within 400 queries.

**Test.** `IrregularProjectionsTest`. All of `answersAndErrorsAreThoseOfTheSource` failed, and so did `aKeyThatOrdersStringsIsLeftToTheSource`.
