# storage3/02: a very long first tag failed an ingest by several connections

**Found by** a model trying to break the fix of files/08.

**How it showed.** `START_NOT_SAVED`.

**Cause.** The head's range gave up after 50 MiB, and the others need its prolog.

**Fix.** The source then goes by one connection. A longer overrun would be more than a pipe can go back.

**Cost.** Time, for such a source.

**Test.** `UploadTest.aSourceWhoseFirstTagOutrunsEveryRangeGoesByOneConnection`.
