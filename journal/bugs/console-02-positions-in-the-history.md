# console/02: opened nodes filled the history, and ran on another version

**Found by** a model testing the console.

**Symptom.** Opening 50 nodes pushed the user's own queries out of History. Running such an entry applied its position to the latest version, where it is another node.

**Cause.** Each list of children or ancestors is a query, and the catalog lists a user's last 50. An entry was always loaded for the latest version.

**Fix.** An entry with `has-position` is loaded with its version.

**Still open.** The entries still count among the 50. Hiding them in the console would not bring back those that they push out: the catalog has to leave them off its list.

**Cost.** None.

**Tests.** "a past query by position keeps its version", and one that is expected to fail, in `console.test.js`.
