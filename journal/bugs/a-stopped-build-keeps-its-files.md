# A stopped build kept its files after `rm`

**Found by** `check faults --roll --faults 4`, on 4dac8468. Three minutes after every document was removed, 22 files of two uploads remained: drafts, and sealed chunks without a manifest.

**Cause, by reading.** Each was written just before a coordinator stopped, while a projection was due that another coordinator built later. No log names their uploads.
A build is an upload without a key, to a hidden document. `rm` aborted only the open uploads of the document itself, so a build's ended with its lease, after ten minutes.

**Fix.** From catalog format 8, a build's upload is aborted by the command after which it can't commit: the removal of its document or version, a retention, a drop, or the commit of an equal or later build. Nor can such a build begin, which closes the race with `rm`.
The test is the one that its commit would face, so the two can't drift apart. A running build now also learns sooner that it is doomed.

**Test.** `ProjectionsTest.aBuildThatCannotCommitIsAbortedAtOnce`, in the catalog.

**Cost.** One seek among the open uploads for each commit or removal.
