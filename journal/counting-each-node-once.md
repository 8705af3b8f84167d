# Counting each node once

**Problem.** A path gives a set, but gathering backward along its steps adds up *ways*. In
`count(.//a//b)` a `b` under three `a` has three ways, and on a chain the count is quadratic instead
of linear. Nothing looks wrong on flat test data. `min`, `max` and `exists` don't care, and neither
does a path from the root, which is a mask at every step. Only `count`, `sum` and `avg` from each node do.

| Option | Verdict (reasoned unless it has figures) |
|---|---|
| Accept only paths that can't repeat a node | Refuses `.//a//b`, `.//b/..` and `ancestor::a//b`, which people write |
| Determinize the path into an automaton, and scan a vector of its states | General for downward paths, but the spine carries a matrix, the states can be exponential in the path, and upward and sideways steps need further kinds of scan |
| **Track how the reached rows lie, and rewrite the step that could merge two** | Chosen. It needs one new scan, of one number |

## The method

From one start, the rows reached so far are *one* row, lie *apart* (none above another), form a
*chain*, or are anything. A child step never merges two rows. A descendant step is safe from rows
that lie apart, and a parent or sibling step from a chain. At the first unsafe step, it and the one
before are rewritten:

| Idea | Example | Becomes |
|---|---|---|
| One row's targets include all the others' | `ancestor::a//b` | `ancestor::a[last()]//b` |
| The first step can be a filter on the target | `.//a/following-sibling::b` | `.//b[preceding-sibling::a]` |
| The targets split into disjoint parts | `.//a/ancestor::b` | those below the start, and the start and those above it |
| Each target goes to its nearest match | `.//a//b` | each `b` counts at its nearest `a` only |

The last needs `BarrierSum`, a sum over descendants that stops at marked rows. If any `a` between the
start and a `b` qualifies, the nearest one above the `b` does, so the choice doesn't depend on the
start. The same holds for any run of child steps in place of `a`, which covers every downward path with no automaton.

Unions use the same idea. Every axis is made of nine disjoint regions around a node, so `|`,
`intersect` and `except` of single steps are operations on one mask for each region.

## What it accepts

Of `count(x::a/y::b)` and `count(x::a/y::b/z::c)` over the ten axes that move:

| Rules | Two steps | Three steps |
|---|---|---|
| Pairs of steps | 82 of 100 | 463 of 1,000 |
| Also `following` from the row that ends first, `following` and `preceding` as three steps, and a split carried back over rows that lie apart | 96 of 100 | 656 of 1,000 |
| Otherwise a [walk](walking-any-path.md) | 100 of 100 | 1,000 of 1,000 |

The four pairs that no rewriting handles are a sibling step after `following` or `preceding`.

On a million elements, on a busy 32-core AMD EPYC VM, `max(//*/count(.//a//b))` took 31 ms on a
balanced tree, 28 ms on a chain and 34 ms on a caterpillar (best of six).

## Positions turned out to be the same problem

`ancestor::a[1]` is easy backward: carry the value of the last `a`. Forward, as in
`count(//b/ancestor::a[1])`, it asks which rows are *someone's* nearest, and the first plan was a
special scan for each axis. None is needed. Every start that can reach a row picks that row or a nearer
one, so a row is picked exactly when the farthest pick among the starts that reach it is the row
itself. That is a minimum and a maximum of document positions, on any path.

That trick hid the one wrong answer that random testing found here. A tile's hole and its text
fragments share a position with the next node, and in a union with `.` they could stand in for it:
`sum(string-length((. | preceding-sibling::* | *[1])[last()]))` gave NaN, once in about 70,000 random
queries aimed at these rules. Only real nodes are candidates now.
