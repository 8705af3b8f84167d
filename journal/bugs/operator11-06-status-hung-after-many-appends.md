# operator11/06: `status` named nothing after many appends, and flooded the catalog

**Found by** a model testing the operator's tools.

**How it showed.** After 800 appends and with the workers down, `spinecut status` was silent for 60 s, named no version, and added about 20,000 entries to the catalog's log.

**Cause.** For each lost segment it asked about every later version, and a small segment is in few of them.

**Fix.** `CatalogView.versionsOf` takes all lost segments at once, and asks about a version only once, and only if its own segment is in reach. The converter asks in the same way.

**Left.** One lost segment that few versions name still costs an entry for each later version.

**Test.** `SegmentsTest.tracingManyLostSegments…` counts the commands.
