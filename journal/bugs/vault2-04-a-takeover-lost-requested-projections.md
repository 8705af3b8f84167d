# vault2/04: a takeover of a restore lost requested projections

**Found by** a tester who killed the coordinator while documents appeared.

**Cause.** Projections were added by commands after the one that shows the document, and the next attempt passes over what has been shown.

**Fix.** That one command adds them.

**Cost.** None. A document has few.

**Test.** `BackupJobsTest.aDocumentAppearsWithItsProjections`.
