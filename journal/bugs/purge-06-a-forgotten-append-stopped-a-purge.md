# A forgotten append stopped a purge halfway

**Found by** a model that tried to break purges, before any release had them.

**How it showed.** After a restore of the catalog that forgot an append, a purge of that document waited ten minutes and ended with `PURGE_INCOMPLETE`. It never got to the stored results and the voters' logs, and didn't say which files were in the way.

**Cause.** The healer keeps each segment that a forgotten version's manifest names, since that version may have been acknowledged. The purge waited for those files as for any others.

| Option | Verdict |
|---|---|
| Erase the forgotten versions too | Rejected. Their files may be the only copy of acknowledged data, which a newer backup of the catalog would bring back, and a purge needs only `write`. The sweeper would also delete on something other than a fact in the catalog |
| Report success | Rejected: the bytes are still there |
| Do all else, then fail and name the folders | Chosen |

**Fix.** The purge asks the healer's own rule (`UnplacedFiles`) which files will stay, and doesn't wait for those. A query that still runs on them could store a result afterwards. The purge that follows the deletion ends that too.

**Test.** `ClusterRecoveryTest.aPurgeDoesAllElseAndNames…` was still waiting after 170 s before the fix. It now takes 41 s, for two purges.
