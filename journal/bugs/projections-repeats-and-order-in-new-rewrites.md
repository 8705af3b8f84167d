# Rewrites for projections that changed repeats, order or errors

**Found by** a model that compared queries with and without projections, and then by reading the other rewrites for the same mistakes.

| Query | What a projection did | Cause | Now |
|---|---|---|---|
| Groups of words, with `let $x := $r/o` and `sum($x/@z)` | counted a row for each time that it has the word | only the row's own variable was taken to start paths | any use of a member but as an aggregate's whole argument needs a build in which no row has a word twice |
| Groups of such groups, or `(… return $r/o)/@z` | counted a row for each of its words | each word has its own copy of the row | declined |
| `for $a in //t, $l in $a/l` and a join, listed | another order, where one `t` lies in another | `NestedLoops` had its own idea of what is listed, narrower than that of `RowOrder` | it is `RowOrder` that says so, of the finished query |
| A look-up by `if (…) then "other" else $k`, `$k[…]` or `… ! $k`, or by `$k` after a second `group by` | looked up the group's key | a key is known by the identity of its shape, which those handed on | only a `let` of the bare variable keeps that identity |
| A look-up by `string($m/@s)`, where `$m` may be empty | missed the rows whose key is `""` | no row leads to no siblings | after a `let`, the value must be a path from the variable |
| A path from the nodes that groups return, as in `(… return $r[1])/@id` or `$g/../@budget` | had them in the order of keys, and a shared ancestor once for each | one group's shape stood for that of all groups | such nodes are of several rows, and in no order |
| `count(for $a in //t return $a//p[l/@fk = SET])` | counted a `p` once | the loop was read as a set | only if it returns its row, or steps to children |
| A `let` that fails, between nested loops | answered | it was bound after the second loop, so not for an owner with no rows | only paths to members, and their counts, are moved |
| `/d/p/concat(@s, position())` as distinct values, or as a semi-join's set | took every position for 1 | the step became a key, which is made from one row | declined, for words too |

**Why the random queries missed them.** Their grammars were written with the rewrites, and have the forms that those were meant for.
The guards listed what was forbidden, so a form that nobody had thought of passed. They now list what is allowed.

**A wrong guess.** That a `let` which a rewrite moves past a `where` loses its error too. The source puts off such a `let` itself, and the queries that we tried showed no other answer.

**Cost.** `let $year := substring($t/@date, 1, 4)` between nested loops is left to the source. It is served if it stands after the second loop, or in the `group by`.

**Test.** `ProjectionsTest.repeatsOrderAndErrorsAreThoseOfTheSource`, of whose cases all failed but that of `position()` in words. `formsThatKeepThoseAreServed` has their neighbours that must stay served.
