# errors/01: an error names the node that led to the one at fault

**Found by** a long run of the random queries, in 1 of 8,000 composed cases.

**How it shows.** On `{"w":1}` as JSON Lines, `for $n in /*/* return data(($n/*, $n/..)/(if (w = 1) then * else if (.) then . else 'x'))` rightly fails, since the root is an array. But the message names the record, and not the root. 0.4.0 does the same.

**Cause.** Not traced. Probably the parent's value is checked after it has been carried to the record's row.

**Closed as no bug.** The error is right, and the standard doesn't say which node it names. The manual now says so. No fix was tried.

**Test.** `ErrorPlacesTest.anErrorInASharedNodeMayNameOneThatLedThere`.
