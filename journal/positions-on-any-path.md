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
| **A representative family of claims** | Built, for the rest |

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
