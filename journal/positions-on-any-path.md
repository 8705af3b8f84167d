# Positions on any path

**Problem.** A position in brackets, as in `(.//b/..)[3]`, stopped at 2. The first target is a pick, and the second is a pick among
those that come after another, which a [walk](walking-any-path.md) can say. "After two others" it can't.

**Backward is easy.** The first k targets, with their values, are a monoid, and it doesn't matter in how many ways a path reaches one.
For `position() > k`, what falls off the list is added to a rest.

**Forward is the catch.** `//a/(.//b/..)[3]` asks of each node whether *some* start has it third.

| Option | Verdict |
|---|---|
| The latest pick among the starts that reach the node, as for `[1]` | Wrong for k > 1: the start whose third is latest may have this node first |
| Group the picked positions, and look each node up | Stops at a million picks |
| Hand each start's list down, where a target has only one start | Built, for child steps and starts that lie apart; up to 1,000 |
| A representative family of claims | Built for the rest, and later replaced |
| **Each start calls its nodes by their place** | Chosen: see the end |

A start claims the interval from the last node that it skips to the last that it takes. A total of claims only arrives at nodes that all
of its starts reach. The claim that ends last therefore covers every such node but the k − 1 that it skips, and one more claim
for each of those is enough. So at most k claims travel. This replaced the special code for the first item of a sorted sequence.

## The cap

CPU seconds a GB, on 16 MB of XML, one thread of a shared AMD EPYC VM, best of up to three runs:

| | balanced | chain | caterpillar | random |
|---|---|---|---|---|
| `sum((.//b/..)[3]/@w)` for each element | 14 | 26 | 13 | 15 |
| `count(//*/(.//b/..)[3])` | 30 | 95 | 69 | 68 |
| `sum(ancestor::a[100]/@w)` for each element | 3 | 25 | 11 | 3 |
| `count(//*/ancestor::a[100])` | 63 | 1,252 | 1,391 | 119 |

The cap was 100 at first, to admit `ancestor::version[50]` and a moving average. A list costs as much as it is full, and on a balanced
tree it is nearly empty, so that broke the promise on shapes twenty times over. The cap is now 16, as for hops. Even
the second row misses the promise. Far positions on one axis would need a numbering and a bit set in place of the lists.

## Ranges on one axis

`ancestor::a[position() <= k]` was a fork of k routes of 1 to k hops. That is quadratic in links, and at k = 16 it passed the cap of 400
although the reference promised it. Each hop now forks into "stop" and "go on". Among descendants a hop needs a guard at the start, so
there a range of more than eight takes the lists above. A hop also looked up its number by position and made a `BigDecimal` of it, for
every row. Copying longs by row took `sum(descendant::*[position() <= 5]/@w)` from 98 to 11 CPU seconds a GB, and the same over ancestors from 30 to 6.

## What still depends on the shape

We timed about 35 queries outside the benchmark's classes, on 8 MB of XML with one thread of a shared AMD EPYC VM, best of two to six runs.
These were over the bound of 2:

| | balanced, CPU s a GB | chain ÷ that | caterpillar ÷ that |
|---|---|---|---|
| `max(//*/sum(ancestor::*[position() <= 5]/@w))` | 7 | 1.9 | 2.1 |
| the same with 16 | 22 | 5.2 | 5.9 |
| the same with 16, over descendants | 30 | 2.6 | 1.6 |
| `string-join(ancestor::*[position() <= 3]/name(), '/')` in a predicate | 77 | 3.9 | 2.2 |
| `count(//*/(.//b/..)[3])` | 16 | 3.9 | 1.8 |
| `count(//*/(.//b/..)[16])` | 18 | 7.4 | 5.6 |
| `count(//*[avg(ancestor::*/@w) > avg(.//*/@w)])` | 5 | 2.1 | 0.9 |

A top ten by depth was at the bound, 1.9 to 2.1. Each is linear. We take the cause to be work that the balanced tree doesn't have: it is ten levels deep, and three quarters of its nodes are leaves.
Ranges on one axis have since become [one scan](windows.md), and a [hunt](hunting-for-deep-shapes.md) has later figures.

## Calling nodes by their place

Claims cost up to k on each parent, and a chain has four times the parents with a full list on each: `count(//*/(.//*/c)[16])` took 6 to 10 times the balanced tree.
We had assumed that a start's choice must travel back along the path. It needn't. The start knows where in the document its node is, and if that is in its own tile it sets a bit.
Any other node came in through a boundary, and a boundary holds only so many, so the nodes that a whole forest calls beyond itself are few too. `Summons` is that homomorphism:
a summary is the forest's stretches of places, and the called places outside them. It takes one pass whatever the path. A range without an end sends only its last skipped node.

| Task ms a GB, 16 MB, in turn | Balanced | Worst deep shape |
|---|---|---|
| Claims | 23,800 | 138,000 |
| Calling, with places as longs and lists as plain arrays | 6,300 | 7,500 |

The lists that shared their items went too: with at most 16 items, a copy needs no lock and no wrapper.

**Positions still have more than one mechanism.** A first or last node is a scan of numbers, which fields need at a nanosecond a row, where a list costs 50. A window is one subtraction at any width.
A position that a walk has to follow must be an automaton, or some counts that are accepted today would be refused.
