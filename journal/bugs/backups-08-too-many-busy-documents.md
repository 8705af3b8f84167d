# backups/08: a backup can't begin while over 2,000 documents keep changing (open)

**Found by** reading. One catalog entry holds the 2,000 documents that changed last, and no other may change meanwhile. After 20 tries the backup gets the retryable `BACKUP_OVERTAKEN`.

**Why it is open.** The fix is a catalog that can hold every document as of one revision, in pages.

**Test.** `HeldVersionsTest.moreDocumentsThanOneCommandHoldsMayChangeInTurn`, expected to fail.
