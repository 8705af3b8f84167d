# tools/02: a file that was rewritten or truncated during its ingest was acknowledged

**Found by** a model testing the operator's tools.

**Symptom.** Exit 0, with 332,799 rows of the old file and 1,167,201 of the new, or with only the rows before the truncation.

**Cause.** The client noted the size once, and its checksum was of the bytes that it had read. Opening the file only once doesn't help, since it is the same file.

**Fix and cost.** Those of [clients/03](clients-03-renamed-file-is-spliced.md): each read is followed by a look at the size and modification time.

**Test.** `UploaderTest.aFileThatIsRewrittenInPlaceIsRefused`.
