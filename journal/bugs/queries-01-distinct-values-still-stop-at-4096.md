# queries/01: some counts of distinct values still stop at 4,096 (open)

**Found by** a model trying to break the fix for answers/07.

**How it shows.** On 5,000 records, `//h/count(distinct-values(p/(if (@k = 'x') then @a else @b)))` gets `TOO_MANY_ITEMS`, where the manual says "no limit". So do `p/(@a, g)[1]`, `p | p/g`, and in a group `($p/@a, 'none')`.
With `string()` in each branch it is answered. The earlier release fails too.

**Cause,** by reading. `KeyedValues.addMembers` has no case for a value of the group itself, and `add` needs `Focus.leadsBack`, which seems to fail for a fork whose branches end differently.

**Not attempted yet.** **Test.** `OpenBugsTest.distinctValuesOfAChoiceHaveNoLimit`, expected to fail.
