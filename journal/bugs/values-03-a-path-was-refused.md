# values/03: `path()` gave a query that was refused

**Found** by a model testing paths and values.

**Seen:** `/feed[1]/link[1]` got `MISLEADING_PATH` where `link` also has a prefix of the same namespace, and so did `/json/km/h` beside a key `km/h`.

**Cause:** `NodePaths` wrote every name plainly, whatever the rules on misleading names say of the document.

**Fix:** `MisleadingNames` finds those names by the rules' own verdict, and their steps become `*[name() = 'link']`. Other names are written as before. A repeated JSON key now has its position too, as `*[self::k][2]` (k/14). Repeats are found by grouping, since a scan's summary would grow with an object's keys.

**Cost:** a pass over the tiles' names if the census has a prefix or such a key. For JSON, a grouping of the members beside each step.

**Tests:** `InnerLoopsTest.aPathLeadsToItsNodeAloneThoughPlainNamesWouldMislead`.

The census alone would have saved the pass, but it only says "maybe", and a path would then have changed with an append of other names.

The same rules were skipped for a query on both XML and JSON documents, so `collection('*')//p:id` missed `q:id`. They now apply: `MisreadingTest.aJsonDocumentInACollectionHidesNoSecondPrefix`.
