# doors/02 and ledger/01: a dry run failed for good after a lost reply

**Found by** two testers, with proxies that lost the reply. The next coordinator answered with the final `UPLOAD_CLOSED`.

**Cause.** A dry run aborts its upload before it replies, and only its coordinator keeps the counts. To any other, the repeat looked like work that had been called off.

**Fix.** The upload now ends with the reason `DRY_RUN_ENDED`. A repeat that meets it counts again, under an upload without a key.

**Not chosen.** Leaving the upload open until its lease ends: the real update under the same ID would then be refused as another query. Storing the counts in the reason: the hints would have to go with them, and a purge would have to know both.

**Cost.** The work of a second dry run, whose counts are those of the version that is then the latest.

**Beside it.** `update`, `nest` and `--into` now print their ID when they exit with 75, since the work may go on and `n + 1` would be applied twice under a new one.

**Test.** `ClusterWritesTest.aDryRunIsRepeatedOnAnyCoordinatorAndLeavesItsKeyFree`.
