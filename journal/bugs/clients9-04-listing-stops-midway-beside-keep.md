# clients9/04 = record9/02: a listing stopped after its first page beside `keep 1`

**Found by** two models, testing the clients and checking a record of requests. `spinecut query` printed 10,000 rows and exited 1 with `NO_SUCH_VERSION`. Python's `rows` did the same.

**Cause.** Recording the answer let go of the version, and the other rows were asked for only once the first page had been read.

**Fix.** `?hold=true` on a query takes the hold that `store=true` does, but stores nothing. On a `GET` it renews that. Both readers renew it every 10 s while rows remain, so a pager may take hours.

**Rejected.** Sending `store=true`: a glance at the start of a billion rows would store them all first.

**Cost.** One more write to the catalog for each such table, and a removed version's files stay up to a minute longer. A reader that is suspended for over 30 s loses its hold. It needs format 6.

**Tests.** `test_holds.py` and `HoldTest`.
