# catalog2/02: a late `rm` deleted a version that a repeated commit had acknowledged

**Found by** a model trying to break the fix of [record2/01](record2-01-late-rm-deletes-a-reacknowledged-version.md).

**How it showed.** A removal lay in a paused coordinator. A commit was repeated elsewhere and got 201, and then the removal acted. Likewise if its ticket was taken while a repeated `PUT` sent its body. The repeated commit of a removed version got 201 too.

**Cause.** The coordinator answered a repeated commit from a read, so the catalog never saw it, and a `PUT` told the catalog before its body. The first fix's test had called the catalog directly.

**Fix.** Both send the commit to the catalog again, as their last step. It overtakes earlier tickets, and is refused if a user has removed the version.

**Cost.** One more log entry for each repeat.

**Left.** Reading an upload's status overtakes nothing. Nor does a request that finds, while it runs, that a rival under its key has committed.

**Test.** `ClusterAccessTest.aRepeatedCommitOvertakes…`.
