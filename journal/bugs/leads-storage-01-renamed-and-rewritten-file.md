# leads-storage/01: a file that was renamed and then rewritten made a version of both contents

**Found by** a model reading the code.

**How it showed.** A file was renamed in mid-upload, and overwritten at the same length. The ingest succeeded, with the old start and the new end.

**Cause.** Java tells a file's time only by its path.

**Fix.** If the file was read after it lost its path, the client reads it once more before the commit, and compares it with what is saved.

**Cost.** A second reading, in that case only.

**Test.** `UploadTest.aFileThatIsRewrittenLeavesNoVersionAndNoDrafts`.
