# After a restore of the catalog, a purge left forgotten files, or couldn't end

**Found by** a tester (runbook/02, runbook/03), and an earlier one (purge/06).

**How it showed.** In 0.6.0 the purge succeeded, and a forgotten projection or result kept the value. After a first fix, it ended with `PURGE_INCOMPLETE` until an operator had deleted folders by hand, also those of other documents.

**Cause.** Nothing on a worker said which document a folder was of.

**Fix.** An upload's ID names its document, and a result's is known by its length. The purge has the catalog abort those that it has forgotten, and the healer deletes them. Folders from before 0.7.0 are still only named.

**Test.** `ClusterRecoveryTest.aPurgeDeletes…`, which asserted the refusal before, and `PurgeTest.aPurgeFromBeforeARestore…`.

**Cost.** A purge after a restore gives up the document's forgotten versions, which a newer backup of the catalog would have listed.
