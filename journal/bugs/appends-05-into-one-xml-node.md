# appends/05: `--into` gave a 500 for one XML node

**Found by** a model testing appends.

**How it showed.** `(//t)[1]` ended in a `NullPointerException`, and `/r/t[9]` made JSON Lines.

**Cause.** One node is a table, but its serialization is a scalar, for which no rows are stored.

**Fix.** `WholeNodes.asTable` makes such a query a table of one column again.

**Cost.** None.

**Test.** `ClusterIntoTest`.
