# storage/15: the 25,000th range ended its upload

**Found by** a model reading the code.

**How it showed.** Each request for a range adds a record to the upload, and the catalog keeps 3 MiB of those. The next got `TOO_LARGE`, which was taken for a fault of the source, and all that was saved was deleted.
A client of one's own gets there with a terabyte in ranges of 32 MB. The command sends one range for each connection.

**Cause.** A limit that nobody had stated.

**Fix.** From 2.5 MiB on, a range of under 1 GiB is refused before it is read, with 409 `TOO_MANY_RANGES`. The upload stays open, and what is left of the 3 MiB takes 4 TB more.
Merging records would lift the limit, but each is its request's own so that a late one overwrites nothing, and the catalog can't delete one.

**Cost.** A stated limit. An upload that has 4,000 more requests after that still ends.

**Test.** `RivalRequestsTest.tooManySmallRangesAreRefusedAndLoseNothing`.
