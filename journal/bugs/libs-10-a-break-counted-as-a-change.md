# libs/10: one broken connection gave a final error

**Found by** a model testing the use of libraries and outside services.

**Symptom.** A break in the headers, or after a chunked body's last byte, gave `SOURCE_CHANGED` or `BAD_SOURCE`, and the upload's saved work was dropped.

**Cause.** Cut headers passed for whole ones, as in [libs/02](libs-02-cut-body-stored-as-whole.md). A resume at the very end got 416, which was taken for a change. A cut status line, such as `HTTP/1.1 20`, was a refusal.

**Fix.** Headers count only once something follows them. A file of unknown length is resumed one byte early, so the range is never empty; that needs no trust in a 416's own headers, which can be cut too. A status below 200 is tried again.

**Cost.** None.

**Test.** `RemoteFilesTest.aReplyMayBeCutAtAnyByte` cuts the listing and the read of both protocols at every byte.
