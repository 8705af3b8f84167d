# A conditional write that lost its race was told that its upload had closed

**Found by** the [independent check](../independent-check.md): once under faults, and then without any in 15 of 80 requests that were sent twice.

A `PUT` or an append with `If-Match` and a key may be in flight twice, as after a client's timeout. The later try's commit failed with `VERSION_MISMATCH`, and aborted the upload with that reason. The earlier try then got the final `UPLOAD_CLOSED`, so a loop that reads, changes and writes gave up. Nothing was lost.

`Uploads.store` gave the recorded reason only if the catalog itself had ended the upload. It now does so for any failed condition. Ranges, fetches, `nest` and `--into` already read the reason.

`RivalRequestsTest.bothTriesOfABodyWhoseConditionFailsAreToldSo` failed without the fix.
