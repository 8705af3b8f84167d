# mixed8/02: the header that resumes an export keeps a removed version readable (open)

**Found by** a model testing the fix of record7/01, which caused it.

**How it showed.** An export ended whole, and its document was removed. Exports of other queries that sent its `Spinecut-Resume` every 25 s still got data after 151 s.

**Cause.** The header names only the files, and each use holds them for another minute.

**Not fixed.** A coordinator can't tell whether a client got all of a reply, so only a record in the catalog could tie the header to one request and one break.
We kept the fix of record7/01, whose bug took only a crash and an ingest. This one takes a client that sets out to do it, with a token that could as well have kept one export running.

**Cost.** The version's space isn't freed meanwhile.

**Test.** `SlowExportTest.anExportThatEndedWhole…` is expected to fail.
