# A purge changed the errors of other documents' uploads

**Found by** `check faults --isolate --operate --faults 36 --seed 8201`, before any release had purges.

**How it showed.** An upload with `If-Match` lost its race, and its commit got the final `UPLOAD_CLOSED` where `VERSION_MISMATCH` was due. A client that tries again after a mismatch would have given up. Nothing was stored wrongly.

**Cause.** A purge erased the refusal of every upload to any document, since a refused `--into` may quote the purged one. The code went with the message.
In the run, an abandoned copy of the request had probably been refused first, while the commit waited 13 s for a new worker. The logs don't show that order, but they have a purge at that moment, and the test below gives the same reply.

We first suspected a lapsed lease and a late copy that withdrew its upload. Neither can end an upload in its second attempt.

**Fix.** A refusal is stored with a second form that has its code and no data, and a purge leaves that.

| Considered | Why not |
|---|---|
| Give `VERSION_MISMATCH` if the condition no longer holds | Mends one code of many |
| Have the catalog take the message out | A refusal is opaque to it |
| Erase only the refusals of uploads that read documents | The catalog doesn't know which do, and a miss would keep erased data |

**Test.** `ClusterPurgeTest.anotherDocumentsRefusalsKeepTheirCodes…` got `UPLOAD_CLOSED` before the fix.
