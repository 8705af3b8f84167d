# Walking any path

**Problem.** [Rewriting](counting-each-node-once.md) made 656 of the 1,000 three-step paths count each node once,
and every further rule bought fewer. `intersect` and `except` between longer paths, and `preceding::a[2]`, were refused
too. Between them and the other positions they were about 450 of the 702 refusals in 10,000 random queries.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| More rewriting rules | Each new kind of link needs a rule with every axis |
| Rewrite to a union of up-across-down paths, and determinize that | The union is exponential in the steps, before determinizing |
| Hop with picks for `preceding::a[k]` | Each hop has two cases, so the route doubles k times |
| **A two-way automaton, determinized by the data** | Chosen. One homomorphism serves all three |

## The method

With first children and next siblings for edges, every axis is a regular expression over four motions. A forest
with a hole then hangs on four edges. Its summary says where a walk that comes in can go out, which takes care of
paths that turn back.

Counting once needs determinism, but not of the automaton. Seen from outside a forest, a target is known by the
*set* of states and edges from which it can be reached. Targets with the same set are added up, and every target is in
exactly one set. Only the sets that the document has are ever made. A set operation is two automata side by side, with a
truth table on the final set; "the first of a path" is that path except whatever comes after one of its nodes.

A tile has few different summaries, so joining some is worked out once and then looked up by identity.

## What it costs

CPU seconds a GB, on 16 MB of XML (about a million elements), one core of a shared AMD EPYC VM, best of two to eight runs:

| | balanced | chain | caterpillar | random |
|---|---|---|---|---|
| `count(.//a//b)`, rewritten | 3.7 | 3.1 | 2.6 | 3.3 |
| `count(ancestor::a/*//b)` | 46 | 44 | 60 | 51 |
| `count(following::a/preceding-sibling::b)` | 40 | 22 | 58 | 77 |
| `[.//a except descendant::*[1]]` | 31 | 40 | 34 | 33 |
| `preceding::a[2]/@w` | 43 | 27 | 54 | 46 |
| `preceding::a[16]/@w` | 1,291 | 248 | 519 | 1,516 |

So a walk is the last resort, and rewriting stays. It is even across shapes,
except that far positions on `preceding` cost several times more on bushy trees than on chains: subtrees of many sizes
make many different summaries, and each tile works them out again.

The number of sets is bounded by the query, but exponentially. A path such as `*/*/*/*/a//b` inside a walk can make one for
each pattern of `a` in the top levels. The cap of 96 moving edges is the only limit on that.

## What it can't do

A set operation in the middle of a path has to be finished before the next step starts, and a walking automaton can't
remember where it was. It is lifted to the top if one row leads into it and child steps lead out, and otherwise
refused when the rest of the path is ambiguous too. The third item of a path in brackets needs the same.
