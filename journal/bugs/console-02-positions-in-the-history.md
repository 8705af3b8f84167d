# console/02: opened nodes filled the history, and ran on another version

**Found by** a model testing the console.

**Symptom.** Opening 50 nodes pushed the user's own queries out of History. Running such an entry applied its position to the latest version, where it is another node.

**Cause.** Each list of children or ancestors is a query, and the catalog lists a user's last 50. An entry was always loaded for the latest version.

**Fix.** An entry with `has-position` is loaded with its version.

Hiding the entries in the console would not bring back those that they push out, so the catalog leaves a query off its list if the text begins with `(: unlisted :)`.
A mark in the ID was the first idea, but a restored catalog takes only IDs that are plain UUIDs of a later time.

**Cost.** One more rule of catalog format 6.

**Tests.** "a past query by position keeps its version", and "opening a node adds nothing to the history", in `console.test.js`; `LedgerTest.unlistedQueriesPushNoneOutOfTheHistory`. The last two failed before the fix.
