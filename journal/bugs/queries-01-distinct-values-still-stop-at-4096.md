# queries/01: some counts of distinct values still stopped at 4,096

**Found by** a model trying to break the fix for answers/07.

**How it showed.** On 5,000 records, `//h/count(distinct-values(p/(if (@k = 'x') then @a else @b)))` got `TOO_MANY_ITEMS`, where the manual says "no limit". So did `p/(@a, g)[1]`, `p | p/g`, and in a group `($p/@a, 'none')`.
Joining such a choice stopped there too, and going through its distinct values was refused.

**Cause.** Gathering by key needs each value to have one owner, and `Focus.leadsBack` saw that only for plain child steps, never for a fork. And `KeyedValues.addMembers` had no case for a value of the group itself.

**Fix.** A fork whose branches all go down the same number of levels leads back (`Route.levels`), which mends joins and lists as well as counts. Where the levels differ, a node may
have two owners, so `KeyedValues` takes each branch as a path of its own; repeats don't matter to it. A group's own value is grouped on the group's row.

**Cost.** None known. `string-join(p | p/g)` still has 4,096 items, as any path whose nodes are shared.

**Tests.** `ChosenValuesTest`, and the rule `branching` in `composed.grammar`.
