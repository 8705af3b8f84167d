# groups/06: a `where` after `group by` was ignored if the members were sorted or grouped again

**Found by** a model testing groups and exchanges.

**Symptom.** `for $x in (… group by $a where count($p) > 1 return $p) order by $x/@lang` listed the members of dropped groups too.

**Cause.** A context has two masks. `live` is exact and serves errors. `wanted` says where values are computed, and is wider on purpose: the members
of groups, and a path from the root, don't wait a pass to learn who asks for them. Some callers took `wanted` for the sequence's items. Two narrowed
it by hand, and the others forgot. `Flwors.tuples` computed the right rows and then threw them away.

**Fix.** `Context` has two verbs. `enter` is for computing values, and `reach` for callers to whom the wanted rows are the items: flattening, distinct
values and node sets. `tuples` keeps the flattened rows. Every caller of `enter` was read. The others total along a route, which filters by itself, or
key their rows by their owner, so that a spare row reaches nobody.

Narrowing in `enter` itself was dropped without a trial. Every aggregate after a `where` would then depend on its own grouping, and take a second pass
by key.

**Cost.** One look-up of the kept groups, in the queries that were wrong.

**Tests.** `ExamplesTest`, in `composed.xml.xq`. On the last release its first four cases list a dropped member.
