# history/04: a removed document's retention deleted the next one's versions

**Found by** a model checking histories of requests.

**How it showed.** After `keep d 1` and `rm d --version 1`, the setting could be neither seen nor cleared. Of three new versions one was left.

**Cause.** Only the removal of all versions cleared it, and the record stays for its last number.

**Fix.** It is cleared when a document without versions gets its first. Clearing it at the removal, as the report suggested, would have missed those that are already hidden in stored catalogs.

**Cost.** It holds from catalog format 3, so not while a voter runs an earlier release. Without that gate, a replay would bring deleted versions back without their files.

**Test.** `UploadsTest.aRetentionEndsWithTheLastVersion`, and `StoredLogTest` for one that is already hidden.
