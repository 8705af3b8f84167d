# connectors/08: a fetch that had committed reported failure

**Found by** a model testing the connectors. A glob gained a file while it was appended, and the reply was lost. The client's retry got `SOURCE_CHANGED`, "use another ID". Doing so stored every row twice.

**Cause.** Each request listed the sources before it looked at its key.

**Fix.** A retry names its upload, and gets that one's version before anything is listed. The upload also keeps a digest of the sources as they were given. If the same order lists other files
or none, an open upload is closed before the refusal, since another copy may still be reading. A rerun that names no upload still gets `SOURCE_CHANGED` for other bytes, but is told
that the ID has made a version. No message about such an ID advises another.

`SOURCE_REFUSED` must keep what is saved, since keys expire midway. It leaves a mark in the upload's progress instead, which stops every copy until the next beginning.

Both clients had the same fault with local files: after a lost reply, a file that had grown made the retry fail for good. They now abort the upload or learn its version.
They return that if they made the ID, and otherwise name it in the error, since another source may have had the same ID.

The refusal of an ID whose version was removed advised a new ID, though later appends may still have its rows. From format 6 it says so.

**Cost.** Two or three more reads of the catalog for a fetch. A keyed fetch that can't be listed leaves the record of an aborted upload.

**Tests.** `RepeatedFetchTest`, `UploaderTest.aTableThatGrowsAfterALostReplyIsReportedAsStored`, and its twin in `test_writes.py`.
