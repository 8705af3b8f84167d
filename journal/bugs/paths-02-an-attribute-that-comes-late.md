# paths/02: an ingest failed if an attribute first occurred late in a tile

**Found by** ingesting `pubmed` for another measurement, four minutes after the change had landed. No release has it.

**Symptom.** An index out of bounds in `PathMarker`. Nothing wrong was stored.

**Cause.** The faster [sorting by path](../paths-as-columns.md) gives paths their levels after the rows and before the cells. An attribute's path is made among the cells, so one that the first 4,096 rows lack kept masks of no rows.
The rewrite had been timed only on JSON, and the random nested records are smaller than that sample.

**Fix.** An attribute's path takes its parent's level when it is made.

**Cost.** None.

**Tests.** `LateAttributeTest`.
