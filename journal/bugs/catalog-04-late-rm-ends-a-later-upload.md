# catalog/04: a late `rm` ended an upload that began after its ticket

**Found by** a model testing the fix of [seen/01](seen-01-late-rm-deletes-a-new-document.md).

**How it showed.** A removal lay in a paused coordinator. An upload was begun elsewhere and its bytes were saved. The coordinator woke, and the commit got the final `UPLOAD_CLOSED`.

**Cause.** Only commits, retentions and removals overtook a ticket. I had thought of an upload as not acknowledged until its commit, but its saved stretches are, and they can be hours of work.

**Fix.** An upload records the revision at which it was last begun or resumed, and an open one that is newer than the ticket overtakes a removal of the document.
Sparing that upload and removing the rest would have reported a removal that left something behind. Saved progress doesn't count: with many uploaders no ticket would last, and ending an upload that was already open is what `rm` is for.

**Cost.** Each beginning of an upload takes a revision, which coordinators then fetch. It holds from catalog format 3.

**Test.** `MandatesTest.itAlsoSparesAnUpload…`.
