# A purge removed newer versions and other documents' results, and missed a refusal

**Found by** a model that tried to break purges, before any release had them.

| How it showed | Cause | Fix |
|---|---|---|
| A coordinator was paused in a purge, and three versions were ingested through others. When it woke, two of them were erased | The cut removes all but the latest version, at any later time and under no ticket | A full ingest or a restore before the cut stops the purge with `PURGE_OVERTAKEN`. Appends and updates don't, since the rewrite goes on from them |
| The stored result of another, removed document was gone for good | Results didn't name their documents, so all of each reader's went. We had assumed that any can be computed again | A result names its documents. Only those that don't, such as temporary ones, go by their user |
| A refused `--into` still quoted an erased value | The message is in an upload of the target | A purge clears the messages of all earlier refused uploads. Recording each upload's sources would spare the others' messages, but they hold no data |
| A purge that was begun again left a reader's stored result | The second dropped the users that the first had found, from entries that it had since expired | It takes them over |

**A backup of the catalog from before a purge restored the kept version without files** (purge/05). The rewrite was an upload with an unrelated ID, and the old files went.
That was a second way to give a version new files, beside the conversion, and it lacked the conversion's rule that the new ID follows from the old. So the rewrite is now a conversion, and the catalog's own command for it is gone.
It has a suffix of its own, since a version can have only four compactions. `ClusterRecoveryTest.aBackupFromBeforeAPurge…` couldn't read the document before the fix.

**Tests.** `aPurgeThatIsBegunAgain…`, `PurgeTest.aStalledPurge…` and `otherDocumentsKeepTheirResults…`. The tester's scripts showed each before the fix.
