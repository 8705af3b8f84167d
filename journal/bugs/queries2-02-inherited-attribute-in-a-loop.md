# queries2/02: an inherited attribute with a default can't be listed inside a `for`

**Found by** a model trying to break the second fix for compose/12, which caused it.

**How it shows.** `for $t in /f/t return data($t/p/(@lang, ../@lang, '?')[1])` is `UNSUPPORTED`, with a message about "one kind of thing" that fits nothing in the query.
The release answers it, but in the order of the `p` and with a shared attribute once for each, where XPath has a set. `!` in place of the last `/` gives that list.

**Cause,** by reading. `MixedSteps` gives a choice between the set and the list for each `$t`. The set's nodes are shared, and so are listed as parts, and a table can't mix parts with nodes' rows.

**Fix.** A node's list is sorted by its nodes' ranks and thinned where it has no value, as a group's already was (`MixedSteps.arranged`). That is done only where the
set would have shared nodes and the order shows, so other plans are as they were.

The same regression refused a step with a default after a group's `($n/b, $n/a)`, and one with several items after `reverse($n)`. Paths through children of different names
are now one sorted path (`Lists.alongOnePath`), and any other rearranged list of a group is a union (`NodeSets.ofMembers`). So `reverse($n)/@id` is answered too, which the release refused.

**Cost.** Such a list is grouped by owner and node, to find the repeats.

**Second fix.** Where rows share the step's *left* side too, as in `for $p in //p return data($p/../p/(../@lang, '?')[1])`, the set and the list were two kinds of parts.
No row has both, so their strings now go into one set, which gives one kind (`Borrowed.values`). A number goes there as a JSON number, which can share a column with strings.

**Third fix.** Without `data()` the items are nodes and values at once. Each now goes into that set as it shows, a node as its reference (`Borrowed.mixed`). `OpenRefusalsTest` and `with-default` in `loops.grammar` try it.

**Tests.** `MixedStepsTest`, and the rule `mixed` in `composed.grammar`.
