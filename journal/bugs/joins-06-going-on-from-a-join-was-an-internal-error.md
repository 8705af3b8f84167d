# joins/06: sorting a join's result, or going on from its first matches, got 500

**Found** by a model testing joins.

**Seen:** "… takes columns that are on different rows", for an `order by` over the matches of distinct values, and for a path from the first few matches of each group.

**Cause:** code that was written for the document's rows met groups or pairs. `PairedNodes.bind` had no case for a table. `Link.Ranked` finds its targets by a scan. `OwnOrder` broke ties by document order, which pairs lack.

**Fix:** a loop enters the table and goes through its pairs. From groups and pairs, ranked targets are found by numbering the pairs. Sorts and positions on pairs use the pairs' own order.

**Cost:** those queries list their pairs. Others have the plans that they had.

**Tests:** `joins.json.xq`, and `SpellingsAgainstSaxonTest`.

The first fix changed nothing: entering a route without moves forgets that the rows are groups. The third cause was only a lead, and the random spellings showed it.

A fourth came from random queries on a cluster: `Counting` didn't know that the pairs of pairs are distinct, so a check for a second item fell back on places in the document.
