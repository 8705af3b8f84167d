# clients3/02: the console showed "Rows 1 to 0 of 2"

**Found by** a model testing the clients.

**How it showed.** A query that Python had downloaded had an empty table when chosen in History.

**Cause.** The console drew the recorded first page, which has no rows after `limit` 0 or when the first row is very large.

**Fix.** It fetches the first page when the recorded one is empty.

**Cost.** One more request in that case.

**Test.** "an answer that came without a first page is shown from its first row".
