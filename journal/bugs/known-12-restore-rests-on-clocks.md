# known/12: after a restore, *Once* rests on clocks (open)

**Found by** reading the design. The manual tells the operator to check the clocks first.

**How it shows.** A client whose clock is ahead makes a UUID of version 7, and is answered after the backup. A restore comes before the time in that ID. The ID then passes as new, and can get a second answer.

**Cause.** A restored catalog can tell a new ID from a forgotten one only by the time in it.

**Why it is open.** The fix is to accept only IDs with the epoch's prefix. Each client would have to learn the epoch *before* it first sends an ID, since after a refusal it can't know whether an earlier copy was answered.
That breaks every program that makes its own UUIDs as the manual says, and changes all three clients and the console. It was not built. Refusing IDs from the future would only narrow the gap, and would shut out a client with a fast clock for good.

**Test.** `CatalogStateTest.aRestoreRefusesAnId…`, expected to fail.
