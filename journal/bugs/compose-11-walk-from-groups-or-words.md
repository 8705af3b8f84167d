# compose/11: a walk read a condition on words or groups as one on nodes

**Found by** a model testing composed queries against Saxon.

**Symptom.** `count((if (count($p) > 1) then //p else //h)/..)` for each group gave 500. For each word, a like query lost five rows of nine.

**Cause.** The `if` is a fork of routes that each test the row in hand and then jump. A walk made those tests guards of an automaton, which runs over
the document's rows. Nothing compared the scopes of an operator's inputs, so a mask of words was read by the row numbers of nodes.

**Fix.** `RouteCases` decides such tests one by one. What is left in each case is a fixed set of nodes, or a path from a word's owner, and needs no
walk from foreign rows. Turning the tests down in `WalkerBuilder` would have refused queries that the manual accepts. Keeping all routes in that form
was dropped, since a union of n conditional paths has 2^n cases, and most uses need none.

`Scopes` now checks every plan, so a mistake of this kind is an internal error and never an answer. Within a minute of random queries it found one
more, in `Link.Ranked.targets`: a path that goes on from position 3 of such a fork.

**Cost.** The check is one loop over a plan, once for each form of query. Very many independent conditions in one such path get `QUERY_TOO_COMPLEX`.

**Tests.** `ExamplesTest`, in `composed.xml.xq`. On the last release three counts of conditional paths throw.

**Afterwards.** The check also struck plans that had been right by luck. Below a path that is known to be empty, sort keys of words or groups were
carried "from the parent", in operators that no row reaches. One such query had thrown on several chunks, and the others now gave 500. The way back
along an empty route is now empty too (`Focus.back`, `Text.via`), and the sparse documents get composed queries.
