# catalog2/02: a late `rm` deleted a version that a repeated commit had acknowledged

**Found by** a model trying to break the fix of [record2/01](record2-01-late-rm-deletes-a-reacknowledged-version.md).

**How it showed.** A removal lay in a paused coordinator. A commit was repeated elsewhere and got 201, and then the removal acted. Likewise if its ticket was taken while a repeated `PUT` sent its body. The repeated commit of a removed version got 201 too.

**Cause.** The coordinator answered a repeated commit from a read, so the catalog never saw it, and a `PUT` told the catalog before its body. The first fix's test had called the catalog directly.

**Fix.** Both send the commit to the catalog again, as their last step. It overtakes earlier tickets, and is refused if a user has removed the version.

**Cost.** One more log entry for each repeat.

**The rest, and one rule.** An upload's status overtook nothing, nor did a request that found that a rival had committed. Aborting an upload and deleting a result took no ticket.
Now whatever a reply shows as stored is noted in the log first, and every deletion carries a position that such a note overtakes. The read that precedes the reply names the user who will see it (`showUpload`), so it costs no more entries than before.
An open upload, and so a result, also notes each renewal. The status of a removed version's upload is `UPLOAD_CLOSED`, like its commit.
These notes take revisions, so a coordinator's view now tells a revision that changed something in it from one that didn't. Otherwise each download would wake the healer.
Deleting a result from the Java client takes one more round trip.

**Test.** `ClusterAccessTest.aRepeatedCommitOvertakes…`. `LateDeletionsTest`, `RivalRequestsTest.aBodyThatARivalOvertook…`.
