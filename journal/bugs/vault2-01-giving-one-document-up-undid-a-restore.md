# vault2/01: giving one document up undid a whole restore

**Found by** a tester who followed the advice of `RESTORE_UNFINISHED`, `rm NAME`, beside a running restore. All documents were discarded, and once NAME was stored anew no rerun could succeed.

**Cause.** The catalog refuses to stage a name that isn't reserved with `CLUSTER_NOT_EMPTY`, and the restore discarded everything on that code.

**Fix.** When work on a document fails, the restore asks whether its name is still reserved, and goes on with the others if it isn't. A new code from the catalog would not have done: the removal also aborts the uploads, so the first error can come from many places. A restore that goes on checks only the files of the documents that are left.

**Cost.** One catalog entry for each failure. Uploads begun after the removal stay until their lease ends. The summary still counts the document.

**Test.** `ClusterBackupTest.neitherAMissingFileNorADocumentThatIsGivenUpUndoesARestore`.
