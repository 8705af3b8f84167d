# What is still refused

The rule is that a query is accepted if it is a fixed number of passes, each an automaton, a monoid over a path whose filters
don't mention the start, or a linear fold. To see how far the compiler was from that, we tallied refusals by cause, in the
same 10,000 random queries before and after [walks](walking-any-path.md) and [sets](sets-of-values.md):

| Cause | Before | After | Why the rest stay |
|---|---|---|---|
| a position | 269 | 35 | `mod` on `preceding`, and the third item or `mod` on a path in brackets, need a count kept across a set operation |
| a path that reaches a node twice | 130 | 16 | the same; or members of a group share nodes, which needs a set of groups at each node |
| `intersect` and `except` | 78 | 2 | the same |
| a filter or a second `for` that mentions the start | 75 | 72 | outside the rule: the pairs can be quadratic in number |
| `reverse` | 59 | 0 | |
| `min` and `max` of strings | 56 | 0 | |
| `=` with a path | 22 | 2 | outside the rule: both sides are sets |
| listing a node once for each start | 12 | 13 | see below |
| a value of two types | 1 | 1 | a column has one type |
| all | 702 | 141 | |

The grammar has since grown sequences of sequences and some recursions that have to be refused. Of 100,000 cases from it, on c4ccb70,
none had a wrong answer and 2,773 were refused: 906 that mention the start, 654 positions, 421 listings, 331 sorts of a list of
paths, 242 recursions that count a child twice, 161 paths that can't be walked or counted once, and 58 others.
[A later run](checking-answers.md#a-long-run-on-the-typed-data-model) has a newer total.

Of 69 model-written analysts' queries, 25 were answered before and 53 after. Seven of the other 16 pair a node with the nodes below
it or with a key, three list or count nodes that several starts share, one asks for `ancestor::version[50]`, and five use standard features that
[departures.md](../docs/reference/departures.md) leaves out.

## `for $t in //thread, $p in $t//post`

This is the commonest refusal, and it is linear whenever threads don't nest. We considered accepting it with a check while it
runs. But then the same text would be a join on one version and not on the next, and a true join would be refused only after
some passes. Instead the compiler knows when rows lie *apart* from the query alone: after child steps from the root, and after
`outermost`. Below such rows every node has one start, whose values reach it by one scan over ancestors. The error names both forms.

## What was refused at first

Listing a node that several starts share, and sorting a list of paths, needed [rows for things that have none](rows-for-parts.md).
Sorting the values below a node or a group, as in `sort($p/number(score))`, needed no new operator: the keys stay with the sequence,
on the rows of the nodes that give the values. `sort(distinct-values(…))` is the order that those have already.

## `every` with a value of the start

`some $d in $p//a satisfies $d/@w > $p/@w` is a general comparison with the whole path. `every` is not the negation of one, since a missing
value or NaN fails both a test and its opposite. It could be three scans, but the rule excludes filters that mention the start, so it stays refused.
