# compose/12: a step with a default that is never used kept repeats and the order of its left side

**Found by** a model reading the compiler, while it mended the other composed queries.

**Symptom.** `count(//p/(.., 0)[1])` counted a parent once for each child. No default is taken, so XPath has a set of nodes there.

**Cause.** Whether a path's result is a set was decided from the query's types. A step that may give both nodes and values was always a list.

**First fix.** `MixedSteps` asks at run time whether the step gave a value, and chooses between the set and the list. It was left out where each node gives
one of its own attributes or children, as in the common `//p/(w, 0)[1]`, which would pay a pass for it, and where the union was hard to make: attributes of two
names, words, and two groupings. Its very first version chose again at each level of members, and so dropped repeats within the inner groups only.

That left wrong orders and repeats. Its note that "counts and sums are right" was wrong too: `count(//a/(a, ., 0)[1])` took a node once for itself and once for its parent.
A grammar of such steps then found 317 wrong answers in 5,000 queries.

**Second fix.** The choice is left out only where the list provably is the set: no node can come twice, and, if the use can tell, they are in document order.
- The translator tells the step what its use can tell. `min`, `max`, `exists`, `distinct-values`, `some` and `=` see neither repeats nor order, and `count`, `sum`, `avg` and quantiles no order.
  So `sum(//p/(w, 0)[1])` has the plan that it had.
- A union of attributes of two names needs the expanded view, which is chosen from the query's text. Choosing it for every such step would have slowed `sum(//p/(@a, @b, 0)[1])`
  many times over, so lowering starts again in that view when it meets a union that it really needs.
- A group's list isn't united, but sorted by its nodes' ranks and thinned where the group has no value. With a union there, 200 of the 5,000 queries went from an answer to a refusal,
  among them `($p/(a, b, 'x')[1])[1]`.
- Counts take a shared node once after two groupings (`GroupMembers.withoutOverlap`), and a path goes on from nodes that words lead to (`NodeSets.fromOwners`). Both had been refused.

**A second bug,** found on the way: `count(//a//(w/string()))` counted a value once for each `a` above it. `//` was taken from each node on its left in turn, which is right only for nodes.

**Cost.** A pass where the order shows and the nodes on the left may nest, as in `string-join(//p/(w, 'x')[1])`, and the expanded view if the step also mixes attributes with other nodes.
In a group, a step that gives several items for one member, or follows two groupings, is now refused where the same path without the default is: under 3% of that grammar's queries. `!` in place of `/` gives the old list.

**Tests.** `MixedStepsTest`, `composed.xml.xq` in `ExamplesTest`, and the rule `mixed` in `composed.grammar`.
