# mixed8/02: the header that resumes an export keeps a removed version readable

**Found by** a model testing the fix of record7/01, which caused it.

**How it showed.** An export ended whole, and its document was removed. Exports of other queries that sent its `Spinecut-Resume` every 25 s still got data after 151 s.

**Cause.** The header names only the files, and each use holds them for another minute.

**Fix.** `ResumeHeader` signs the files, the user, the query and an end: 2 minutes, plus a second for each MiB up to a day (`ResumeHeaderTest`). A reply from a removed version gives back the header that it got, so nothing moves the end.
The key is the manifest's file name and the commit's revision, which no reply shows. Node keys are renewed, and would have needed wiring.

**Not chosen.** A record in the catalog for each export costs two writes an export and a new format. Ending the header when its export ends whole can't work: a coordinator doesn't know what a client got.

**Cost.** A reader slower than 1 MiB/s, whose version is removed and whose connection then breaks after the end, gets `NO_SUCH_VERSION`. A coordinator's wrong clock moves the end.

**Test.** `SlowExportTest.theHeaderServesOneRequestOfOneUserUntilAFixedTime`. `theHeaderOfAnExportThatWasSentWhole…` shows what is left, which is no bug: the same user ends the same export. A client that stalls its first export keeps the version as long.
