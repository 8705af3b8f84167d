# k/15: after an append, `describe` could give too wide a range

**Found** by a model that listed what the manual had left open. After `<b/>` was appended under `<a>100</a>`, the greatest `a` was still 100. The attributes of the source's root stayed in their ranges too.

**Cause.** The census keeps one least and one greatest number for a name, and a value can't be taken out of those.

**Fix.** If a value that goes was an end of its range, `AppendedRanges` has workers read chunks until that end turns up again, or all are read. For the root's attributes those are only the new chunks.

**Cost.** An append under the only leaf with a name's least or greatest number reads the whole version. While a node of 0.4.0 runs, the range stays wide.

**Tests.** `AppendedRangesTest`, `ClusterDerivationTest.anAppendLeavesOnlyTheNumbersThatAreStoredInARange`, and `AppendTest`, which now compares ranges too. The first had appended under the wrong `a`, which its expected failure hid.
