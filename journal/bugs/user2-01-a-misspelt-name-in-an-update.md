# user2/01: a misspelt name in an update deleted every row

**Found by** a tester who worked as an analyst. `delete nodes /json/_[not(stauts = 'active')]` exited 0 with a hint, and under `keep 1` the rows were gone.

**Cause.** The queries' hints were only handed back with the stored version.

**Fix.** Once an update has targets, each name that it selects must occur, or it is refused with `UNKNOWN_NAME` before anything is written. So is a dry run. An `--into` that reads its own target is checked in the same way.

**Why not refuse on the hint.** That was the first idea, and it misses three cases:

- The census lists about a thousand names, and beyond those says "may occur". So a name that isn't counted is searched with `exists(//name)`.
- The hint asks all of a query's documents together. `not(id = doc('keep')/json/_/id)` deletes every row if `keep` calls it `user_id`. `UsedName` follows paths and variables to the documents that each step can be in.
- A CSV heading with a space is written `*[name() = 'due date']`, which is no named step.

**Cost.** Nothing for names in the census. Any other costs a query. A standing clean-up such as `delete nodes (//email, //phone)` is now refused if it finds `email` but no `phone`.

**Tests.** `ClusterWritesTest.anUpdateWithAMisspeltNameChangesNothing`, and the two after it.
