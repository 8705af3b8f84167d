# groups/01: the top groups vanished when a later pass kept a table on the workers

**Found by** a model testing grouping on a cluster. "The 100 busiest authors, with their replies to one another" gave no rows.

**Cause.** A ranking knows groups by their numbers. Those count from 0 in a whole table, and from `(partition + 1) << 32` in a
partition. The choice was noted only once the exchange was in use. A ranking made on the coordinator before then had numbers of the first
kind, and was later looked for among numbers of the second.

**Fix.** `Results` fixes a table's numbering when a sink first asks its frame for a number, or when a round first goes over it. It
computes a sink's inputs before it chooses, since they may fix it, and a second numbering is an internal error instead of an answer.

The report suggested fixing it at the first sink over the groups, whatever that is. That is right too, but after a plain
`where count($p) > 1` it would bring every later table to the coordinator, such as gigabytes of joined strings for 9,000 groups.

**Cost.** After a ranking on the coordinator, later tables of the same groups are gathered there.

**Test.** `RandomExchangesTest.groupsKeepTheirNumbersWhenALaterTableStays`. The older tests' thresholds were so small that every table
stayed on the workers, and this needs one that doesn't. `FlakyWorkers.mixed` draws thresholds in between.
