# writes9/09, second part: a fetch's ID lost its version in the upgrade

**Found by** a model testing the fix of libs/04. A fetch of `?day=1` that 0.4.0 had committed got `SOURCE_CHANGED` when it was repeated. That had been taken for an acceptable cost, but it breaks a job that reruns.

**Cause.** The listing's digest now has the query.

**Fix.** An upload that 0.4.0 began is also compared by the old digest, if every file has a length. The files of libs/04 had none, and those stay refused.

**Another query** with the same tag and length then got the first one's version (libs/04). If only the old digest matches and the files have at most 64 MiB, they are now fetched again and compared by checksum. An open upload starts over.

**Cost.** That download. A table that now converts differently gets `SOURCE_CHANGED`, which names the stored version.

**Still open.** Larger files, whose download would outlast the client's wait for a beginning, and a URL that has lost its query. To catch that, every repeat of an old ID would have to fetch everything.

**Test.** `RepeatedFetchTest.anIdThatTheLastReleaseBeganStillTakesItsUrl` and the two after it, of which the last is expected to fail.

A model testing the upgrade found it too, as storage9/04.
