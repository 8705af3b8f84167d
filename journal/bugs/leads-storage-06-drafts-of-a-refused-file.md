# leads-storage/06: a file that the client refused left its drafts for a day

**Found by** a model reading the code.

**How it showed.** After `SOURCE_CHANGED` or `BAD_COMPRESSION` from the client itself, the upload stayed open.

**Cause.** Only the cluster aborted uploads.

**Fix.** The client aborts it, unless the ID was begun more than once: then the drafts may be another's. `Source.isHopeless` tells such failures from those worth a resume.

**Cost.** Such a file is sent from its start next time.

**Test.** `UploadTest.aFileThatIsRewrittenLeavesNoVersionAndNoDrafts` and `norDoesAFileThatCannotBeUnpacked`.
